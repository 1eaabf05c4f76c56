# operator2-3: the status waits for a savepoint that has none of an erasure's bytes

**Found by** a model's independent test (`tests/repro/operator/erasure_soak.py`, then `erasure_stays_incomplete.py`). It is partly open. No key remains; the status errs on the safe side.

**Symptom.** After an erasure with exit code 0, `status` showed an earlier one as waiting for "the rewrite or deletion" of the rewritten savepoints, until those were deleted.

**Cause.** A rewrite releases a savepoint from the erasures whose ids its manifest has. Two kinds of erasure have no id there: the one with which a restore repeats a savepoint's deferred erasures, and one whose command failed or was killed before it reached the savepoint.

**Fix.** The id of a restore's erasure starts with that of the last deferred one, and a rewrite releases both.

**Open.** A restore's erasure still waits for the savepoints that were written between the deferred erasure and the restore. A failed erasure waits although its repetition has succeeded.

**Rejected.** To recognize a repetition, the coordinators would need a digest of the keys, from which a card number can be guessed. An id cannot be added to a savepoint that is unreachable or lacks its key.
Releasing all earlier erasures at each rewrite would claim that their keys are gone. Omitting the restore's erasure if the cluster knows the deferred ones would close the first remainder, but not for another cluster. A later reader found that omission unsafe too: the restored savepoint may be an unlisted copy, for which the deferred erasure does not wait.
A digest that is too short to confirm a guess would also match other keys. None of these was built.

**Tests.** `StoredStateIT.completesErasureOfRestoreWithRewriteOfItsSavepoint` and `failsToCompleteFailedErasureWithItsRepetition`.

**Cost.** None.
