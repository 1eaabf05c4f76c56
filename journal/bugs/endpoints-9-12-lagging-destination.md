# endpoints-9, endpoints-12, known4-22: a lagging or failing destination delays the others (partly fixed)

**Found by** a model's independent test of the connectors of 0.4.0; known4-22 was a documented limit. Nothing was lost or repeated.

## A failed writer (endpoints-12, known4-22)

**Symptom.** Under a produce quota, one of two Kafka clusters answered `InvalidTxnStateException`. The other cluster then got no output for minutes. An outage of one destination had the same effect.

**Cause.** Each failure of a writer ended the attempt, and the next one completes no checkpoint before its takeover has finished in each destination.

**Fix.** In a job with several destinations, `StreamReopening` replaces the failed writer within the attempt, and takes the stream over from memory. `status` shows the failure.

**Wrong guesses.** The first design reopened at once and relied on the progress check to stop a replaced worker. But a successor's takeover may have sent records with sequences, and stored no progress yet.
The replaced worker would then store a start marker before those records, and the next takeover would repeat them. So the worker neither reads nor writes until an epoch completes that it has acknowledged after its fence.
The failure was first reported as a connector outage, which would have excluded the one worker that a quota hits, and so restarted the job.

**Tests.** `PublisherTest.publishesToOtherDestinationWhileOneFails` and the four tests after it. Nine of their cases fail on a build that never reopens. The simulation has one destination, so `RandomSimulationTest` was also run on a build that reopens that one: seeds 0 to 199 of its four modes passed.
The quota's script passed twice, but no writer failed in those runs, so they prove little. A quota of 300 bytes/s and a pause of 200 s each caused a reopening: the other cluster had no gap above 1.5 s, and both ended with equal output in attempt 1.
A later run of that script with 300 bytes/s passed with one reopening in its log.
Two runs with five outputs, fenced writers and killed workers, one of them elastic, had 17 reopenings and each result once and in order.

**Cost.** With several destinations, a worker keeps visible output until its progress is stored, at most 32 MiB more. A reopening takes a second and two checkpoints. During an outage the job runs on, and storage keeps its log until 64 MiB of output are held.

**Open.** After a restart for another reason, such as a lost worker, all destinations still wait for the slowest: `PublisherTest.failsToPublishWhileTakeoverOfOtherDestinationIsSlow`.
A prototype started each destination, and reported the takeover as complete, once that destination's streams were finished. The expected failure passed, as did the other 263 cases of `PublisherTest`.
But after a second crash, the third attempt knew only the outboxes of the second. The slow destination never got its record of the first, and the job stopped with "no progress record". So it was left out.
The rest was designed, but not built. `DeferredOutput` already lets checkpoints pass a takeover, but only on one worker and for stream 0 of each later attempt. Workers would need a barrier per destination and attempt, because a key may move between streams.
A destination that is down is harder: without its progress, nothing shows that it is ahead of coordinators that have lost their log, and a later takeover would take that progress for the new attempt's.
A `ConnectorException` of one destination still stops the job, as its contract says.

## Unpublished epochs (endpoints-9)

**Symptom.** Beyond 4,096 unpublished epochs, each lengthened the checkpoint interval by a second, far below the documented 64 MiB.

**Cause.** The limit protects the storage nodes' heaps. Each log record's entry had its own array of shards, 4 KiB per epoch with 1,024 shards on three nodes.

**Fix.** The entries of a log file share equal arrays, which leaves about 130 bytes per task and epoch (computed, not measured). The limit is now 262,144 divided by the task count, between 4,096 and 32,768, and each further epoch adds 10 ms.

A review computed that 10 ms would let the index of 500 tasks reach 1 GB in a week. So the addition now rises with the square of the task count, from 10 ms at 64 tasks to the former 1 s at 640 (`slowsCheckpointsMoreWithMoreTasks`, which tests only that formula).

**Tests.** `LogFileTest` and `UnpublishedEpochTest`. The script and its control pass.

**Cost.** A storage node keeps, and reads at a restart, up to eight times as many log records for a lagging destination. That time was not measured.

**Open.** The limit remains: `UnpublishedEpochTest.failsToKeepIntervalWhileOneDestinationLags`. Counting only epochs with output would not bound the heap, since a kept log file has the records of all epochs.
Without a limit, storage would have to copy unpublished outboxes out of old files and merge their epochs, but progress records name an epoch and an index in it.
