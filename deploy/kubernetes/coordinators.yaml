apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: coordinator
spec:
  serviceName: keylane
  replicas: 3
  podManagementPolicy: Parallel
  # Delete one pod at a time, once keylane_coordinator_verified is 1 on all three.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: keylane, role: coordinator}
  template:
    metadata:
      labels: {app: keylane, role: coordinator}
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
            matchLabels: {app: keylane, role: coordinator}
      containers:
        - name: coordinator
          image: keylane:0.5.0
          args:
            - coordinator
            - --config=/etc/keylane/keylane.properties
            - --set=node.name=$(POD_NAME)
            - --set=node.advertised-host=$(POD_NAME).keylane
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          resources:
            requests: {cpu: "1", memory: 1536Mi}
            limits: {memory: 1536Mi}
          readinessProbe:
            exec: {command: [sh, /etc/keylane/check-ready, /etc/keylane-security, "7001"]}
            timeoutSeconds: 5
          volumeMounts:
            - {name: config, mountPath: /etc/keylane}
            - {name: security, mountPath: /etc/keylane-security}
            - {name: data, mountPath: /var/lib/keylane}
      volumes:
        - {name: config, configMap: {name: keylane}}
        - {name: security, secret: {secretName: keylane-security, defaultMode: 0440}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 10Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: coordinator
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: keylane, role: coordinator}
