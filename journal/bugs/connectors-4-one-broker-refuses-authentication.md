# One broker that failed authentication stopped all output

**Found by** a model's independent test of the connectors. A broker without any partition joined with an untrusted certificate, and the job restarted without end until it left.

**Cause.** The metadata thread probes all brokers. It kept any broker's authentication failure as the failure of the whole cluster, which each client then threw.

**Fix.** Such a broker counts as unresponsive. If it leads one of the job's partitions, the outage names its address and the error. The failure is thrown only if no broker accepts the client.

**Test.** `PermissionsTest.ignoresUnusedBrokerThatRefusesAuthentication`. **Cost.** None.
