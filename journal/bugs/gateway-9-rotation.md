# gateway-9: after a rotation, a gateway failed all lookups and stayed ready

**Found by** a model's test of the gateway.

**Cause.** A gateway loads its credentials once, like each node, but the procedure restarted only nodes. `/ready` required only a view, however old.

**Fix.** The procedure restarts gateways. `/ready` gives 503, and the log a warning, after 5 s without a confirmed leader and without a connection to any storage node.
Requiring the leader alone, as nodes do, would remove all gateways from their service in the outage of the coordinators that they are meant to outlast.

**Test.** `GatewayHttpTest.isUnreadyOnlyWhileItReachesNoNode`. **Cost.** None.
