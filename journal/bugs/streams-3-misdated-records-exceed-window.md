# A short run of misdated records reversed moved keys

**Found by** a model's independent test of the Kafka connector, before the release.

**Symptom.** In a backlog of 48 partitions, 40 records of 16 kB from a clock that was 30 s ahead reversed 426 of 20,000 other keys.

**Cause.** A partition's look-ahead was 16 MiB divided by the partition count, so those records decided its median.

**First fix, in part.** Before a record passes a full window that is later than most records of its own window, that window grows by up to 4 MiB. The extensions share 16 MiB, and each ends when its window's first record is emitted.

**Fix.** A longer run, or runs in many partitions at once, still decided the median. The [index of the backlog](eventtime-1-moved-keys.md#the-index-of-the-backlog) replaced the median and the extensions.

**Tests.** `RecordMergerTest.keepsOrderOfKeyBehindRunOfFutureRecords` and `keepsOrderOfKeysAmongRunsOfMisdatedRecords`, `AddedPartitionTest.scansBeyondWindowsForEarlierRecordsOfKeys`, `KeyIndexTest`.

**Cost.** See the index.
