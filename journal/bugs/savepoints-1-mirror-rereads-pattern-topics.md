# savepoints-1: a restore on a mirror repeated or skipped all records of a topic pattern

**Found by** a model's test of savepoints. With MirrorMaker's default names, each account had count=10 for 6 events.

**Cause.** A pattern's source is named after its topic. The translation took `in.eu` for a removed source, and the job took `in.primary.eu` for a new one.

**Fix.** `ManifestTranslator` pairs each missing source with the one new source whose topic has only a further prefix, and translates its offsets like any other's.
Two candidates, or other records, are refused. A source that the job had removed is paired too, because its mirror outlives it. `SourceRemovals` refuses any other missing source.

| Rejected | Fault |
|---|---|
| Pairing by fingerprints alone | It searches each topic for each source, and a source that has read nothing matches all. |
| Only the refusal | MirrorMaker's default would need changed code in the standby region. |

**Tests.** `OffsetTranslationTest.continuesPatternSourcesOnPrefixedTopics` and `refusesPrefixedTopicWithOtherRecordsOrTwoCandidates`.

**Cost.** None.
