# dashboard-18: a paused leader was blamed on the relay

**Found by** a model's independent test of the dashboard of 0.5.0.

**Symptom.** The page said that its own port did not answer.

**Cause.** A relay accepts the request and then waits for the leader, and the page treated a timeout like a refused connection.

**Fix.** After a timeout, the page names the last known leader, and the address through which it asked.

**Test.** `MonitoringIT`, with a request that never ends.
