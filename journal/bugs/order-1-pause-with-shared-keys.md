# order-1: a broker's pause reverses moved keys if two producers share other keys

**Found by** a model's independent test of the merge. The fix of [merge-1](merge-1-one-misdated-record.md) caused it.

**Symptom.** After a pause of 4.5 s, 23 to 38 of 200 keys ran in reverse, although all timestamps were correct.

**Cause.** A head that is over 1 s ahead of a record behind it, whose key has a later record elsewhere, counted as misdated. After a pause, a correct head is that far ahead of the delayed records.

**First fix.** Such a record proves nothing if it is in an added partition. Its key would have moved backward, which only concurrent producers with both counts cause.

**Fix.** The same logs with the record in a former partition were still read as a misdated head. The [index of the backlog](eventtime-1-moved-keys.md#the-index-of-the-backlog) replaced the rule.

**Test.** `RecordMergerTest.keepsOrderBehindDelayedRecordsOfKeyThatBothCountsWrite` and `keepsOrderOfAcknowledgedKeysAfterPausesWithSharedKeys`.

**Cost.** See the index.
