apiVersion: v1
kind: Service
metadata:
  name: keylane-gateway
spec:
  selector: {app: keylane-gateway}
  ports:
    - {name: https, port: 7200}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: gateway
spec:
  replicas: 2
  selector:
    matchLabels: {app: keylane-gateway}
  template:
    metadata:
      labels: {app: keylane-gateway}
    spec:
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        fsGroup: 10001
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: gateway
          image: keylane:0.5.0
          args: [gateway, --config=/etc/keylane/keylane.properties, --port=7200]
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          resources:
            requests: {cpu: "2", memory: 1Gi}
            limits: {memory: 1Gi}
          readinessProbe:
            httpGet: {scheme: HTTPS, path: /ready, port: 7200}
          volumeMounts:
            - {name: config, mountPath: /etc/keylane}
            - {name: security, mountPath: /etc/keylane-security}
      volumes:
        - {name: config, configMap: {name: keylane}}
        - {name: security, secret: {secretName: keylane-reader-security, defaultMode: 0440}}
