# review-17: INT96 times, Delta Lake, plain LZ4 and maps without values

**Found by** a model's test with parquet-testing. The variance of this row is in [cases-8](cases-8-variance-of-equal-values.md).

| Symptom | Cause | Fix |
|---|---|---|
| The year 290000 was negative. | Spark's microseconds since Julian day 0 overflow. | A negative day is converted with the same overflow. |
| Updated rows of a Delta Lake table appeared twice. | The directory keeps removed files. | `DeltaLog` replays the JSON commits, and refuses a file that is not wholly part of the table. |
| Plain LZ4 exhausted the heap. | Hadoop's codec took the first bytes for a length. | `PageCodecs` tries Hadoop's framing within the page's size, and then a plain block. |
| A map without values threw. | The writer assumed a second field. | It binds to a sequence of keys, or to null values. |

**Rejected.** Omitting Delta's removed files: the log is no part of the input's identity, so a recovery could read other rows. Refusing every table would break those that only append.

**Left.** A table whose log starts at a checkpoint is refused, even if it only appends. Hudi's and Iceberg's data directories are not recognized.

**Tests.** `DeltaLogTest`; `ParquetFormatTest.readsTimeThatSparkHasWrittenWithAnOverflow`, `readsMapWithoutValues` and `decompressesLz4WithAndWithoutFraming`. The Delta logs are written by hand.

**Cost.** A worker's start reads the table's log.
