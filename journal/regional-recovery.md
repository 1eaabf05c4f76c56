# Recovery in another region

## Problem

A mirror has other topic ids, and other offsets, because it lacks markers, aborted records and whatever expired before it began. After the loss of a region, the original cannot be asked.

## Options

| Option | Verdict |
|---|---|
| MirrorMaker's translated group offsets | Not built. `OffsetSyncStore.translateDownstream` returns at most one more than its last sync, so records would be applied twice. |
| A timestamp per partition | Not built. Records share timestamps, and are not ordered by them. |
| A file of offsets | Built, for mirrors that keep offsets and for expired partitions. Nothing can check it. |
| **A fingerprint in the savepoint** | Built: the last record's timestamp, and the count and hash of the committed records with it. A lagging or different mirror is refused. |

Fingerprints need `--portable`, because a savepoint otherwise needs neither the job's classes nor Kafka. Computing them in the readers would put a hash on the record path.

Retention covers one job instance. Otherwise a job that starts on empty state by mistake would delete all good savepoints within `--keep` rounds.

## Tests

`OffsetFingerprintsTest` finds each offset among equal records, unordered timestamps and aborted transactions. `RegionalRecoveryIT` stops the fraud job, continues it on a second broker, and has the checker verify the joined output.
Its mirror is test code. MirrorMaker itself, large inputs and kills during the translation were not run.

## Limits

- Results that the original job published after the savepoint appear again. No transaction spans both clusters, and a replay may interleave partitions otherwise, so mirrored results cannot be skipped by count.
- The fingerprint covers only the last timestamp. `bugs/savepoints-2-*`, `bugs/listed-5-*` and `bugs/listed-6-*` have the later checks for compaction, duplicates and planned additions.
