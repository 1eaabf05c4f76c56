# savepoints-9, adoption-5, adoption-6, features-15 (review-5, review-6): confirmed portable savepoints were refused on a mirror

**Found by** three tests by models. Each `--portable` command exited with 0, and the restore said "the savepoint has no fingerprint for it".

| Job | Cause | Fix |
|---|---|---|
| A finished history | The translation compared identities with `equals`. | It uses `matchesIdentity`. A history in Kafka has fingerprints too. |
| A `Backfill` | `ReplaySource` had no fingerprints. | It forwards them. A finished partition needs none. A running one also has that of its end, which the restore replaces in the catalog. |
| An upgrade during a schedule | The schedule kept its first graph, and omitted unknown sources. | A missing source fails the round. After a failure, the schedule loads the job and its topics again. |

A partition whose records have all expired cannot be translated, and may stay idle for months. Refusing each savepoint would leave no backup of the state,
so the command writes it, names the partitions, and exits with 1.

**Tests.** `OffsetTranslationTest.keepsFinishedHistory`, `translatesRunningBackfillWithItsEnd`, `computesNoFingerprintsWithOutdatedVersion` and `reportsExpiredRecordsAndLaterPartitions`; `SourceWrapperTest`.

**Cost.** An upgrade that adds a source delays one round by up to a minute. The manifest's fingerprints have a further field.
