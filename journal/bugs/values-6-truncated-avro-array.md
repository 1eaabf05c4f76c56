# An Avro value that was truncated within an array restarted the job for ever

**Found by** a model's independent test of the fixes of JSON, dead letters and exports. After one such value, a Kafka job with dead letters published nothing more.

**Cause.** Avro throws that `EOFException` in its package `generic`, and the fix of [clients-2](clients-2-parse-error-restarts-job.md) listed only three other packages.

**Fix.** Each package of Avro but its RPC counts as a parser.

**Test.** `ParseErrorAttributionTest.attributesEachTruncationOfAnAvroCollectionToRecord`.

**Cost.** None known.
