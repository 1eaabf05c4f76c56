# disks-1: two successive outages spread one node's wrong values (partly fixed)

**Found by** a model's independent test of the fix of [runtime-4](bug-runtime-4-restart-resolves-dispute.md).

**Symptom.** One node had flipped bits. A second one returned from a long outage while the third was down, and copied it. The third then needed a snapshot too, and all replicas had the wrong values.
If the third kept its own runs, it differed but counted as unverified, and the scrub let the faulty replica and its copy outvote it.

**Fix of the second form.** A majority needs two verified replicas, or no dissent. `SourceSelectionTest` had required that outvoting for `xXY`, and now requires the refusal.

**Test.** That one, and `ScrubTest.letsNoUnverifiedCopyOutvoteAnotherUnverifiedReplica`.

**Cost.** An unverified replica that is the faulty one is no longer replaced beside another unverified one. `status` names the shard instead.

## Open: the first form

The returning node has entries of an old checkpoint, and the others have neither that state nor the segments since. Its observations are therefore the same whether the source is faulty or not.
If it refused the copy, two successive outages would leave a shard with two replicas for good, because only three equal ones verify a copy. A fix must keep the old state or the log on the source for the whole outage, which is unbounded space. None was tried.

`ScrubTest.failsToKeepCorrectReplicaThatReturnsBehindFaultyOneAndItsCopy` is the expected failure.
