# After a restart, a node forgot the outboxes before a repaired gap

**Found by** a model's reading of the storage fixes, and reproduced in the storage tests.

**Symptom.** A node repaired a damaged log record among unpublished outboxes, flushed and restarted. It then served nothing of that shard until a peer had sent the earlier outboxes again, although its log had all of them. No result was wrong.

**Cause.** A repair appends the missing segments behind later ones. The replay restarted the shard's history at the gap, and either skipped the repaired records or restarted it again at them.

**Fix.** The replay keeps the chains that a gap has ended, and those of the repaired records. At its end, it prepends the outboxes of each chain that leads to the committed checkpoint at which the history starts.

**Tests.** `StagedOutboxTest.servesUnpublishedOutboxesWithoutPeersAfterRepairOfGap` fails without the fix, and `fillsNoGapWithOutboxOfAbortedAttempt` without the check for a commit.

**Cost.** A few objects per shard during the replay. Not measured.

## A flipped bit in a staged segment or outbox

The same reading asked about this. The answers are from the code and `WriterChecksumTest`; no bit was flipped in a real process.

| The bit changes | Result |
|---|---|
| Before the node logs the segment | `JobReplica.appendSegments` checks the worker's checksum, and acknowledges nothing. |
| Between that check and the log's write | The replay and each `LogReader` check it again, so the record is neither copied nor published. That replica's copy is lost, and repaired. |
| In an outbox on its way to a peer or a worker | `LogClient` and `PageReader` refuse it. |
| In entries that wait in memory for their commit | They reached this node's store. Now the node reads them from its log instead. |

[disks-1](disks-1-outages-spread-wrong-values.md) describes that fix, and the checksum that the entries have once they are applied.
