apiVersion: v1
kind: Service
metadata:
  name: keylane
spec:
  clusterIP: None
  # Nodes must find each other before they are ready.
  publishNotReadyAddresses: true
  selector: {app: keylane}
  ports:
    - {name: transport, port: 7000}
    - {name: admin, port: 7001}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: keylane
data:
  keylane.properties: |
    cluster.coordinators=coordinator-0@coordinator-0.keylane:7000,coordinator-1@coordinator-1.keylane:7000,coordinator-2@coordinator-2.keylane:7000
    cluster.security-directory=/etc/keylane-security
    cluster.expected-storage-nodes=3
    cluster.expected-workers=2
    node.bind-host=0.0.0.0
    node.port=7000
    node.admin-port=7001
    node.data-directory=/var/lib/keylane/data
    worker.tasks=4
    worker.job=fraud
    worker.job-arguments=["--bootstrap-servers", "kafka:9092"]
  # The readiness probe. Its arguments are the security directory and the admin port.
  check-ready: |
    echo "Authorization: Bearer $(cat "$1/monitor.token")" | curl --silent --show-error --fail-with-body --noproxy '*' --header @- \
      --cacert "$1/ca.crt" --cert "$1/node.crt" --key "$1/node.key" "https://localhost:$2/ready"
