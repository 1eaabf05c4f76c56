# listed-5 (known4-5): a mirror's duplicates, or wrong explicit offsets, repeated or skipped records

**Found by** a model's test of the known issues of 0.4.0. A key with 8 records had count 10, 9 or 7.

**Cause.** The search stopped at the first match, and an explicit offset bypassed the fingerprint.

**Fix.** The search reads the mirror to its end. `DuplicateDetector` refuses two different consecutive records that it has seen before, from 100,000 offsets before the position on.
An explicit offset, and a bounded source's end, must have the saved fingerprint in the mirror. Without `--translate-offsets`, only a match at another offset refuses it, so a mirror with other timestamps stays usable.

| Rejected | Fault |
|---|---|
| Refusing any equal record | Equal records within a millisecond are ordinary input. |
| Searching only for the fingerprint's records | It misses a mirror that restarted after the savepoint. |

An original with a repeated sequence needs the reported offset in `--source-offsets`.

## A single repeated record

The first fix let it pass, although a mirror with many partitions and little traffic repeats mostly single records.

**Fix.** Kafka's batch headers show where a mirror can repeat a record: after its producer's restart, which changes the producer id, or in the retry of a producer without one.
Both start a batch, and a mirror with exactly-once delivery writes only transactions. `ProducerResumptions` finds these offsets, and the restore refuses a known record at one of them.

| Rejected | Fault |
|---|---|
| Storing in the savepoint whether the original had equal records | It says nothing about the records after the savepoint. |
| Refusing each equal record outside a transaction | It refuses ordinary input on an exact copy, as Kafka's own replication or one idempotent producer writes it. |

**No complete fix exists.** Take two originals that are equal up to the savepoint. One continues with a record twice, and the other has it once. An exact mirror of the first
and a mirror of the second that sends it twice from one producer have the same bytes, and the savepoints are equal. The originals are gone, so a restore decides alike for both:
it applies a duplicate, or refuses an exact mirror. Nor can a restore see what the mirror writes later. Guarantees therefore lists a mirror without duplicates as an assumption.

**Test.** `OffsetFingerprintsTest.refusesSingleRepeatedRecordOnlyIfProducerMayHaveResumed`.

**Cost.** An exact mirror without transactions needs `--source-offsets` if its producer resumed between two equal records. Equal records make the restore read their batches again, at most the backlog once.

## The first fix's tests and cost

**Tests.** `OffsetFingerprintsTest.refusesOnlyDuplicatesThatJobWouldRead`; `OffsetTranslationTest.refusesExplicitOffsetThatContradictsFingerprint` and `requiresEndOffsetsOfMirror`.

**Cost.** A restore reads the backlog once before it starts, 8 partitions at a time, with up to 16 MiB each. That time was not measured.
