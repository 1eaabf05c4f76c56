# fixes3-2: a pin whose response was a 503 delayed erasures

**Found by** a model that [tested this round's fixes](../checks/fixes3.md), with `tests/repro/operator/commands_during_storage_pause.py`. 5d9b35dd ([copies-2](copies-2-no-savepoint-from-last-replica.md)) caused it.

**Symptom.** Two storage nodes paused for 9 s during an export, which succeeded. A later `state erase` took 52 s, and said that it waited for running exports. Its result was right.

**Cause.** The leader granted the pin, and answered 503 after 5 s without a backup. The command repeated its request, and released only the second pin. The first stayed for its lease of 60 s.

**Fix.** The route releases the pin before that answer. The other routes with that timeout can be repeated, and a command never repeats a release.

**Test.** The added assertions of `CoordinatorRoleTest.namesMissingBackupBeforeClientTimeout` failed before.

**Cost.** None. A pin whose response is lost in the network still lasts for its lease.
