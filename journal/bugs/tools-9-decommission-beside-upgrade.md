# A decommission beside an upgrade left an unknown worker

Found by a model's independent test of the operator's tools.

**Symptom.** A worker ran that `cluster.json` lacked, and kept its version through the next upgrade.

**Cause.** `removeNode` ended the process that it had read before it took the lock.

**Fix.** It reads and kills the node again under the lock. Commands that change workers (`upgrade`, `add-job`, `add-node`, `decommission`, each step of `restart`)
also hold `workers.lock` from their checks to their end, so that none acts on another's stale settings. `start-node` and `stop` do not wait for it.
They refuse to end single nodes of `keylane run`, which share a process.

**Test.** `LocalClusterTest.endsProcessThatStartsWhileItsNodeIsRemoved`. **Cost.** Such commands wait for each other.
