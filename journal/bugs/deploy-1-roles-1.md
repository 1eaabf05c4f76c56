# deploy-1, roles-1, demo-1: defaults of a deployment

| Fault | Cause | Fix | Test |
|---|---|---|---|
| Restarting two storage nodes in turn at new addresses stopped checkpoints for 19.5 s; 2.8 s with a cache of 1 s. | The JVM caches an address for 30 s, and a failed lookup for 10 s. | Nodes and commands cache both for 1 s, unless an operator has set the TTL. | `AddressCacheTest` |
| A disruption budget let the next storage pod go while the last one caught up. | The probe only opened the port. | It requests `/ready` with curl and the pod's credentials. An unauthenticated port for probes was rejected, and so was a JVM per probe. | `DeploymentIT` runs the script on each role. |
| The pods violated the `restricted` Pod Security Standard. | No seccomp profile; capabilities and privilege escalation remained. | Set in each manifest | `DeploymentIT` checks the text. No Kubernetes cluster has run them. |
| Any certificate of a company's authority had all roles. | A certificate without a role was unrestricted, for those of 0.2.0. | It has none. Peers refuse it, and its holder says so at the start. | `CompanyCertificateTest` |
| `keylane demo` ignored `TMPDIR`. | The JVM ignores it. | All commands and nodes get it as `java.io.tmpdir`. | `DemoIT` |
