# Concurrent writes of one key reversed other moved keys

**Found by** a model's independent test of the clients, before the release.

**Symptom.** After an addition, two producers wrote the same merchant keys at once. Cards whose records were each acknowledged before the next ran in reverse, without a fault or a wrong clock.

**Cause.** The merge took each pair of timestamps of one key as a constraint, also for records that were in flight together. Those can form a cycle with a real constraint, which was broken at the largest difference: often the real one.

**Fix.** With correct clocks, the head with the earliest timestamp has no acknowledged predecessor, so a cycle is broken there. The largest difference decides only if it exceeds 20 s and its head is not trusted. A head is trusted for 2 minutes, the default `delivery.timeout.ms`, if it is not ahead of the worker's clock and was written during the merge or to a partition to which its key has moved.
The same mistake was in a path without a cycle: it advanced a trusted head whose predecessor could lie beyond another window. The [index of the backlog](eventtime-1-moved-keys.md#the-index-of-the-backlog) now shows whether it has one.

**Remaining.** A key whose own timestamps are reversed can now reverse a key that forms a cycle with it, if the error is under 20 s or its record is trusted. Those logs equal the ones above. In a backlog, concurrent records of one key that an outage delays by over 20 s still count as misdated.

**Tests.** `RecordMergerTest.keepsOrderOfAcknowledgedKeysAmongConcurrentWritesOfOtherKeys` and `keepsOrderOfAcknowledgedKeyInBacklogCycleWithConcurrentKey`.

**Cost.** One more pass over the windows for a record that waits for another. Not measured.
