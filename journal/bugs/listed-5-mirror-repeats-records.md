# listed-5 (known4-5): a mirror's duplicates, or wrong explicit offsets, repeated or skipped records

**Found by** a model's test of the known issues of 0.4.0. A key with 8 records had count 10, 9 or 7.

**Cause.** The search stopped at the first match, and an explicit offset bypassed the fingerprint.

**Fix.** The search reads the mirror to its end. `DuplicateDetector` refuses two different consecutive records that it has seen before, from 100,000 offsets before the position on.
An explicit offset, and a bounded source's end, must have the saved fingerprint in the mirror. Without `--translate-offsets`, only a match at another offset refuses it, so a mirror with other timestamps stays usable.

| Rejected | Fault |
|---|---|
| Refusing any equal record | Equal records within a millisecond are ordinary input. |
| Searching only for the fingerprint's records | It misses a mirror that restarted after the savepoint. |

**Limit.** The original is gone, so its own duplicates look like the mirror's. A single repeated record passes. An original with a repeated sequence needs the reported offset in `--source-offsets`.

**Tests.** `OffsetFingerprintsTest.refusesOnlyDuplicatesThatJobWouldRead`; `OffsetTranslationTest.refusesExplicitOffsetThatContradictsFingerprint` and `requiresEndOffsetsOfMirror`.

**Cost.** A restore reads the backlog once before it starts, 8 partitions at a time, with up to 8 MiB each. That time was not measured.
