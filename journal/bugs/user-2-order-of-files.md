# user-2: a key's records in daily files ran in any order

**Symptom.** With one input file per day, 176 to 400 of 600 sampled rolling features were wrong in three runs.

**Cause.** Each file was a partition, and the tasks read theirs in parallel.

**Fix.** A source can declare `isSequential`. The coordinator then gives all its partitions to one task, and chained operators keep that
task's order. The file source declares it unless the job calls `withIndependentFiles`, and reads in the order of names, with numbers by value.
Partition numbers and identities are unchanged, so a checkpoint of an earlier release continues each file at its offset.

| Option for the order | Verdict |
|---|---|
| One partition, with the file's index in the offset | Needs no change of the engine, but cannot express an earlier checkpoint with several unfinished files. |
| The worker reassigns the partitions | The coordinator would balance load that no task has. |
| A declaration in the worker's registration | Chosen. |

| Option for event time | Verdict |
|---|---|
| Waiting files hold back the watermark | No timer fires before the last file. |
| All files share one watermark | The first design. If files overlap in time, as shards and the file sink's own output do, all but the first are late, and windows drop them. An earlier checkpoint would need a mode of its own. |
| A waiting file permits the watermark of its next record | Chosen. It is the watermark that reading this record would give, so the contract of a partition is unchanged. |

For that, the reader previews each later file up to its first event time, and the engine runs the stateless steps before `withEventTime` on
those records. A file without any event time holds nothing back. If a function fails in a preview, its file holds back the watermark, because the
failure may be transient. No checkpoint stores a preview, since stored watermarks also limit expiry.

**Wrong guess.** The first preview waited for the task's answer after each file. A poll without records is followed by the batch delay, so that
would cost one delay per file. The previews are now queued like other batches.

**Files that appear later** still stop the job, with their name. Ignoring them would lose input silently. Appending them needs partition numbers that
do not depend on the set of files, which stored checkpoints lack, and is impossible once the end of the input has fired all timers.

**An import** still read `part-10` before `part-9`, so the older of two lines held. It now shares `FileOrder` (`EntryCountTest.readsPartsInOrderOfNamesWithNumbersByValue`).

**Runs** with `keylane run`, once each: 720,000 payments of 100 cards in `day-1` to `day-12`, a running sum per card, and windows.

| Run | Wrong sums | Records in closed windows |
|---|---|---|
| 0.3.0 on 3 tasks, until a kill after 107,254 results | 107,252 | 0 |
| Its checkpoint, continued by this release | 336,320, from the stored state; each payment has one result | 720,000 |
| This release on 4 tasks, until a kill after 106,606 results | 0 | 100,000 |
| Continued on 2 tasks, stopped, and finished on 3 | 0 of 720,000 | 720,000 |

The cost of one reader in throughput was not measured.

**Tests.** `SequentialSourceTest`; `JsonLinesSourceTest.readsFilesInOrderOfNamesWithNumbersByValue`, `continuesEachFileAtItsStoredOffset` and `previewsEachLaterFileUpToItsFirstEventTime`.
