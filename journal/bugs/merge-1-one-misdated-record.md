# One misdated record reversed the keys that left its partition

**Found by** a model's independent test of the merge, before the release. The fix of [clients-6](clients-6-concurrent-key-reverses-other-keys.md) caused it.

**Symptom.** One of 58,000 records was 10 s ahead. All 23 cards that moved out of its partition ran in reverse.

**Cause.** The merge saw each card's earlier record behind that trusted head, but preferred a predecessor that the head might have beyond another window.

**First fix.** It did so only if the head is at most 1 s ahead of that record, which batching explains. A larger lead and a visible later record of the key counted as proof of a misdated head.

**Fix.** That rule caused [order-1](order-1-pause-with-shared-keys.md). The [index of the backlog](eventtime-1-moved-keys.md#the-index-of-the-backlog) shows whether the head has such a predecessor.

**Test.** `RecordMergerTest.readsPastTrustedFutureRecordToVisibleEarlierRecordOfKey`.

**Cost.** See the index.
