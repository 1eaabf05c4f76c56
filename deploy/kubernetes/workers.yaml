apiVersion: apps/v1
kind: Deployment
metadata:
  name: worker
spec:
  replicas: 2
  # Workers with different job graphs cannot run side by side.
  strategy: {type: Recreate}
  selector:
    matchLabels: {app: keylane, role: worker}
  template:
    metadata:
      labels: {app: keylane, role: worker}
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
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: keylane, role: worker}
      containers:
        - name: worker
          image: keylane:0.5.0
          args:
            - worker
            - --config=/etc/keylane/keylane.properties
            - --set=node.name=$(POD_NAME)
            - --set=node.advertised-host=$(POD_IP)
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: POD_IP
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          resources:
            requests: {cpu: "4", memory: 4Gi}
            limits: {memory: 4Gi}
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
        - {name: data, emptyDir: {}}
