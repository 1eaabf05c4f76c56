# operator2-2: an erasure exited with 0 and left the key in a named savepoint

**Found by** a model's independent test (`tests/repro/operator/erasure_skips_savepoint_of_copy.py`).

**Symptom.** A stopped cluster was copied, and the original then wrote a savepoint. `state erase --savepoint` in the copy exited with 0, and the savepoint still had the key.

**Cause.** A savepoint that follows a key's deletion keeps that key's new state. The command took each savepoint of the same job instance with a higher checkpoint id for one of those.
A copy and its original continue one instance, so their checkpoint ids have no common order.

**Fix.** Before the first deletion, the command notes the checkpoints of all listed and named savepoints. Those exist already, so they lose the keys whatever their id.

**Rejected.** The manifest's creation time depends on the clocks of two machines.

**Test.** `StoredStateIT.erasesFromSavepointThatOriginalHasWrittenAfterCopy`. A later tester saw it fail with the fix reverted.

**Cost.** One more request per erasure.
