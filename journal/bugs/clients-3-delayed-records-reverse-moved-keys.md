# A broker's pause reversed moved keys with correct timestamps

**Found by** a model's independent test of the clients, before the release. 0.2.0 passed.

**Symptom.** A broker paused for 4.5 s during the merge. 46 of 200 keys ran a record before one that had been acknowledged 1.2 s earlier.

**Cause.** The later record was appended ahead of those that another producer had buffered during the pause. The median of its window, which is meant for [future timestamps](kafka-5-moved-key-fast-clock.md), made it seconds older. No sample completes during a pause.

**First fix.** With correct timestamps, merging by each partition's first record is exact: all records up to an acknowledged one were sent before the key's next. The median then overrode a timestamp only if

- it is provably wrong: over 5 s later than the worker's clock at its sample, or over 2 minutes, the default `delivery.timeout.ms`, ahead of the median; or
- the record is in the backlog, and nothing shows that its key has moved there. An added partition shows that, and so does the key's hash while all keys match a default partitioner.

**Rejected.** Sampling the answering partitions alone: a silent partition may only be unreachable, so its records could have any time within the outage.

**Fix.** That left a backlog's keys that had moved between former partitions under a custom partitioner, and let a misdated record in an added partition delay it. The [index of the backlog](eventtime-1-moved-keys.md#the-index-of-the-backlog) replaced the median.

**Tests.** In `RecordMergerTest`: `keepsOrderOfKeyThatIsAheadOfDelayedRecords`, `readsPastProvablyFutureRecordThatWasWrittenDuringMerge`, and `keepsOrderOfKeyAheadOfDelayedRecordsInBacklogOfOtherPartitioner`.

**Cost.** See the index.
