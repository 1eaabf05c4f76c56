# disks-1: two successive outages spread one node's wrong values (partly fixed)

**Found by** a model's independent test of the fix of [runtime-4](runtime-4-restart-resolves-dispute.md).

**Symptom.** One node had flipped bits. A second one returned from a long outage while the third was down, and copied it. The third then needed a snapshot too, and all replicas had the wrong values.
If the third kept its own runs, it differed but counted as unverified, and the scrub let the faulty replica and its copy outvote it.

**Fix of the second form.** A majority needs two verified replicas, or no dissent. `SourceSelectionTest` had required that outvoting for `xXY`, and now requires the refusal.

**Test.** That one, and `ScrubTest.letsNoUnverifiedCopyOutvoteAnotherUnverifiedReplica`.

**Cost.** An unverified replica that is the faulty one is no longer replaced beside another unverified one. `status` names the shard instead.

## The first form, for bits in a memtable

**Cause.** Entries stayed in a memtable, for minutes in a slow job, without a checksum. The flush then gave the wrong bytes a valid one.

**Fix.** Each append extends a CRC-32C, and the flush verifies it after it has read the last entry. A mismatch stops the store before the run is installed, and the node replays its log, which is intact.
Snapshots consist of runs, so no repair, savepoint or export gets the wrong entry. The node needs no peer for this.

**Tests.** `MemtableCorruptionTest` fails without the check. On real processes, 120 values were changed in one node's memory, and the other two then copied that node in turn.
They returned 120 wrong values before the fix and none after it, in one run each.

**Cost.** Parsing and appending an entry of about 70 bytes took a median of 78 instead of 57 ns, in five runs each on busy cores. The effect on a job was not measured.
A node with such an error refuses requests until it has replayed its log.

## The first form, for bits in a staged segment

**Cause.** The worker's checksum was verified when a segment arrived. Its entries then waited in memory for their commit, or for a repair, and the memtable gave them a valid checksum.

**Fix.** `StagedSegment` has a CRC-32C of its entries. If it is wrong when they are applied, the node reads them from its log, which verifies the worker's checksum.

**Test.** `WriterChecksumTest.appliesLoggedEntriesInsteadOfThoseThatChangedBeforeTheirCommit` reads the wrong value without the check. No bit was flipped in a real process.

**Cost.** Two more CRC passes over each segment's entries. Not measured.

## Open: the first form, for bits elsewhere

No checksum covers a memtable's key order, a block between its assembly and its checksum, or entries in the moment between the verification of one checksum and the computation of the next.
The error spreads at the first copy, when the faulty replica is the only one in service. Three ways to prevent that were examined.

- **Copy no single source (tried, failed).** `SourceVerification` returned `NO_MAJORITY` instead of `UNVERIFIED`. The expected failure then ends without a quorum instead of with wrong entries,
  but so does the same sequence without any flipped bit: 13 other tests of repair and the scrub failed, among them `RepairTest.ignoresThrottleWithoutQuorum`. If the absent node never returns, the job never resumes, although one complete replica exists. That is worse than the bug.
- **Keep the log until the absent node returns (not built).** The space grows with the outage, which is the cause of storage-1.
- **Record the copy's digest, and compare the returning node's old entries with it (not built).** This only detects. The job has read the faulty replica for the whole second outage, and the segments that would bring the correct replica up to date are gone, so no node can produce the correct current entries.
  It also needs the returning node to be at exactly the copy's checkpoint, which it has passed if it logged a segment just before its crash.

`ScrubTest.failsToKeepCorrectReplicaThatReturnsBehindFaultyOneAndItsCopy` is the expected failure.
