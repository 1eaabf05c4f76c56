# A short run of misdated records reversed moved keys

**Found by** a model's independent test of the Kafka connector, before the release.

**Symptom.** In a backlog of 48 partitions, 40 records of 16 kB from a clock that was 30 s ahead reversed 426 of 20,000 other keys.

**Cause.** A partition's look-ahead was 16 MiB divided by the partition count, so those records decided its median.

**Fix, in part.** Before a record passes a full window that is later than most records of its own window, that window grows by up to 4 MiB. The extensions share 16 MiB, and each ends when its window's first record is emitted.

**Remaining.** A longer run, or runs in many partitions at once, still decide the median. A bounded look-ahead cannot tell such a run from a partition that really continues later. The guide has the limit.

**Tests.** `RecordMergerTest.extendsWindowThatHasMostlyFutureRecords`, and the expected failure `keepsOrderOfKeyBehindFutureRecordsThatFillExtendedWindow`.

**Cost.** Up to 16 MiB, and one more pass over the windows for each record. The time is not measured.
