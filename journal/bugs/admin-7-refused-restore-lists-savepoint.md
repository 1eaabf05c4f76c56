# admin-7: a refused restore listed another job's savepoint

**Found by** a model's independent test of the operator's tools.

**Symptom.** The savepoint of another job was passed by mistake to a restore, which was refused. A later erasure also deleted the key from that savepoint.

**Cause.** The savepoint was registered before any check against the cluster or the destination.

**Fix.** It is registered after the last check, directly before the final commit. An erasure is refused while a restore is unfinished, so none misses it.

**Test.** `OperationsIT` lists the savepoints after a refused and a successful restore.

**Cost.** None known.
