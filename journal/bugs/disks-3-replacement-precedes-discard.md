# disks-3: the faulty node was replaced before its copies were discarded

**Found by** a model's independent test of the fix of [runtime-4](runtime-4-restart-resolves-dispute.md).

**Symptom.** After the runbook's procedure, some reads were wrong, and a repair kept waiting.

**Cause.** The restart of [disks-2](disks-2-restart-forgets-dispute.md) had created unverified copies of the faulty replica. The scrub discards those one by one, and only while both other replicas exist.

**Fix and test.** Those of disks-2: the copies are no longer made.

**What remains.** A node that never saw the difference can still hold such a copy. `status` then keeps naming the shard, and the runbook says to replace that node too.
