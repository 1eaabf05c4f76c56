# gateway-14, known4-9: a reader's credentials opened admin ports

**Found by** a model's test of the gateway. With a reader's certificate and the key that it derives from `cluster.secret`, `/faults/network` of a storage node returned 200.

**Cause.** A node without `admin.token` accepts a derived key, and the admin port never read the certificate's roles.

**Fix.** With TLS, each route needs the role `admin`. The monitoring routes also accept `worker` and `storage`, whose directories operators give to Prometheus and to probes.
The same mistake let a worker's directory partition other nodes. Without TLS there are no roles.

**Test.** `NodeProcessTest.permitsAdminRoutesByRoleOfCertificate`. **Cost.** A Prometheus with a reader's directory needs another one.
