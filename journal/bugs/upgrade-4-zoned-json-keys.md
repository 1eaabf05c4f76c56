# JSON keys with a zoned time lost their state of 0.1.0

**Found by** a model's independent test of upgrades. A key with a `ZonedDateTime` in Europe/Berlin counted to 5 on 0.1.0, and to 1 on 0.2.0, also with the changelog's step.

**Cause.** 0.2.0 added the zone id to that time, nanoseconds to a `Timestamp`, milliseconds to a `Time` and the offset to a `Calendar`. Keys are found by their bytes, and the key's format kept its name.

**Fix.** Keys keep the bytes of the release that began to store them. When the catalog continues one of 0.1.0, it marks each JSON key format (`KeyFormats`), and the engine and the tools bind the
key and map key serializers to the stored format. An export carries the mark in `key_formats`, and an export of 0.1.0 implies it. `MapperBuilder` tells the default zone ids from those that a
job enabled itself, which 0.1.0 also wrote. Refusing such keys was rejected, since it would have refused unchanged jobs.

**Not fixed.** Two cases need data that no format has:

- A job that completed a checkpoint on 0.2.0 has no trace of 0.1.0 in its key formats, and may hold one key under both spellings, in different key groups. Only the job knows how to merge two
  values, and the old spelling lacks the zone. It keeps the bytes of 0.2.0; the changelog gives the export and import that joins the keys.
  A second lookup under the old spelling would be wrong. The bytes that 0.1.0 stored for midnight in Europe/Berlin are those that 0.2.0 stored for another key, midnight at +01:00, and likewise for a `Timestamp`
  with and without nanoseconds. Two jobs thus have equal catalogs and entries, and the key in Berlin must find the entry in one and must not in the other. `storesTwoKeysWithEqualBytesAcrossTheEarlierReleases` shows the collision.
- 0.1.0 converted times to UTC when it *parsed* input. A serializer cannot tell a parsed time from a computed one, so that conversion remains an upgrade step.

**Test.** `StoredKeyTest`. Its `failsToFindKeyOfTheFirstReleaseAfterACheckpointOnTheSecond` is the expected failure for the first open case.

**Cost.** The stored key formats are longer, and the export's header has one more optional field.
