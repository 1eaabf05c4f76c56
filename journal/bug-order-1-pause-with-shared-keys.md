# order-1: a broker's pause reverses moved keys if two producers share other keys

**Found by** a model's independent test of the merge. The fix of [merge-1](bug-merge-1-one-misdated-record.md) caused it.

**Symptom.** After a pause of 4.5 s, 23 to 38 of 200 keys ran in reverse, although all timestamps were correct.

**Cause.** A head that is over 1 s ahead of a record behind it, whose key has a later record elsewhere, counted as misdated. After a pause, a correct head is that far ahead of the delayed records.

**Fix.** Such a record proves nothing if it is in an added partition. Its key would have moved backward, which only concurrent producers with both counts cause.

**Left.** The same logs with the record in a former partition equal those of merge-1, and are still read as a misdated head.

**Test.** `RecordMergerTest.keepsOrderBehindDelayedRecordsOfKeyThatBothCountsWrite`.

**Cost.** A misdated head in an added partition can again delay a key that moves back from there.
