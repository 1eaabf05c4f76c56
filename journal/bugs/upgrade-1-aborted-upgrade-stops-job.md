# An upgrade during a Kafka outage left the job stopped

Found by a model's independent test of upgrades.

**Symptom.** The command failed after 30 s, and the job stopped 15 s later.

**Cause.** The leader kept the stop request for 60 s, and the command treated its own timeout as if nothing had happened.

**Fix.** `POST /stop` takes the client's timeout. A failed stop can still have taken effect, so the upgrade goes on: new processes resume the job in either case.

**Test.** `CoordinatorRoleTest` covers the timeout; only the finder's script covers the command. **Cost.** None.
