# One misdated record reversed the keys that left its partition

**Found by** a model's independent test of the merge, before the release. The fix of [clients-6](bug-clients-6-concurrent-key-reverses-other-keys.md) caused it.

**Symptom.** One of 58,000 records was 10 s ahead. All 23 cards that moved out of its partition ran in reverse.

**Cause.** The merge saw each card's earlier record behind that trusted head, but preferred a predecessor that the head might have beyond another window.

**Fix.** It does so only if the head is at most 1 s ahead of that record, which batching explains. A larger lead and a visible later record of the key count as proof of a misdated head.

**Remaining.** A trusted head delays its partition if the earlier record is beyond the extended window, or the lead is under 1 s. Those logs equal the ones of [clients-3](bug-clients-3-delayed-records-reverse-moved-keys.md) and clients-6, whose clocks are correct. The guide lists the case.
In the other direction, an outage of over 1 s can still reverse a key if a second key is written concurrently with both counts, and the paused partition is a former one; see [order-1](bug-order-1-pause-with-shared-keys.md).

**Test.** `RecordMergerTest.readsPastTrustedFutureRecordToVisibleEarlierRecordOfKey`.

**Cost.** None.
