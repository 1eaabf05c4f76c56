# One node's wrong flush or merge was copied to the other two

Found by a model's review of the journal, and shown on real processes by a model's independent test of durability.

**Symptom.** A bit that was flipped in one node's memtable became the state of all three replicas, where no scrub could find it.

**Cause.** A copied flush was never compared with the replica's own memtable, nor was a merge of runs that both replicas had.

**Fix.** Every copy is compared entry by entry with the memtable and runs that it would replace. `RunPage.inputRunIds`, which allowed the shortcut, is gone.

**Remains.** A repair copies from one peer. If that one is divergent and the scrub has not found it yet, two replicas have the wrong entry. That takes two faults in one shard.

**Test.** `RunExchangeTest.refusesFlushThatDiffersFromOwnMemtable`.

**Cost.** A replica that copies now sorts and reads what it replaces, and saves only the writing. Copies had saved 5% to 26% of the storage nodes' CPU time (`run-copies.md`); expect to lose most of that. Not measured.

**Expected failure.** `ScrubTest.repairsFromCorrectPeerBeforeScrubHasFoundDivergentOne`. With one replica lost and two that differ under valid checksums, no majority says which is right. A comparison with the other peer could only report the shard instead of repairing it; that was not attempted.
