# erasures-1: a shadow's erasure rewrote the savepoints of its original

**Found by** a model's independent test of the fix of [operator2-4](operator2-4-former-name-keeps-erased-key.md), which caused it (`tests/repro/operator/erasure_of_related_jobs.py`, cases `promoted` and `shadow`).

**Symptom.** A job was replaced from its shadow's savepoint, or from an export without `job_instance_id`. An erasure in the shadow then removed the key from the original's earlier savepoints, so a rollback would have lacked its state.

**Cause.** Only the origins of the original's own restores connected its instances. The replaced instance had no such connection, and so counted as a deleted job whose name was reused.

**Fix.** The link of a restore or import records the instance that it has replaced, which stays that job's.

**Rejected.** Following origins through other names cannot tell this case from a new job that takes a former name as a shadow.

**Test.** `SavepointRegistryTest.listsNoSavepointOfReplacedInstanceForItsShadow`. A later tester saw both of its cases fail with the fix reverted.

**Cost.** One more field in a link.
