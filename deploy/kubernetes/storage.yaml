apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: storage
spec:
  serviceName: keylane
  replicas: 3
  podManagementPolicy: Parallel
  # Delete one pod at a time, once no shard is under-replicated.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: keylane, role: storage}
  template:
    metadata:
      labels: {app: keylane, role: storage}
    spec:
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: keylane, role: storage}
      containers:
        - name: storage
          image: keylane:0.5.0
          args:
            - storage
            - --config=/etc/keylane/keylane.properties
            - --set=node.name=$(POD_NAME)
            - --set=node.advertised-host=$(POD_NAME).keylane
            - --set=node.zone=$(NODE_NAME)
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: NODE_NAME
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          resources:
            requests: {cpu: "3", memory: 12Gi}
            limits: {memory: 12Gi}
          readinessProbe:
            exec: {command: [sh, /etc/keylane/check-ready, /etc/keylane-security, "7001"]}
            timeoutSeconds: 5
          volumeMounts:
            - {name: config, mountPath: /etc/keylane}
            - {name: security, mountPath: /etc/keylane-security}
            - {name: data, mountPath: /var/lib/keylane}
      volumes:
        - {name: config, configMap: {name: keylane}}
        - {name: security, secret: {secretName: keylane-member-security, defaultMode: 0440}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 500Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: storage
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: keylane, role: storage}
