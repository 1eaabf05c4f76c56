# A rolling state was complete although it lacked records

**Found by** models' independent tests. Each showed `isComplete()` true for a wrong count.

| Id | Trigger | The missing fact |
|---|---|---|
| features-2, adoption-2 | An import after or with a longer window, or with `--lower-watermark` | What had expired at the export |
| core-7 | `state lower-watermark`, after a record at the wrong watermark had replaced the key's head | What had expired before the command |
| listed-1 (rolling-1) | A state is added after future-dated records, or after a lowered watermark | The event times that were really read |
| features-18 | A state is added together with `withEventTime` of its source | The same, by source |
| features-6 | A backfill replays one of two sources | The sources that reach the state |

The last gap had one more case: an upgrade that connects a source, which the job has read, to an existing state.

**Cause.** Completeness was derived from the present watermarks and TTL. Both can fall, and neither covers every record.

**Fix.** Each task covers the event times that it reads with up to 8 ranges per source (`ReadTimes`, `TimeRanges`). Checkpoints, savepoints and exports keep their union, and no command lowers it.
The catalog stores each state's sources and missed ranges (`MissedInput`). `MissedInputTracker` adds a source's ranges when it begins to reach the state without a backfill, and the expired
part of them when an import or a command forgets how far state had expired. A value is complete only if its longest window meets no missed range.

Rejected without building them:

- One highest time per source. A single record from 2099 would keep each later state incomplete until then, and so would each wrong watermark.
- A mark in the key's head for core-7. A record that is dropped at the wrong watermark writes no head, so only a mark for all keys covers it.
- Refusing a backfill of a union. The state is right once its window has passed the other source's records.

**Tests.** All of these failed before: `RollingCompletenessTest` (seeded upgrades, rollbacks, backfills and connected sources), `RollingScenarioTest` (seeded wrong and lowered watermarks with upgrades)
and `ExportedRollingStatesTest.marksExactlyTheExpiredInputThroughUpgradesAndImports` (headers only). No one test mixes all operations.

**Cost.** Each record has two more comparisons, and each checkpoint has up to 8 ranges per source; not measured. Raft entries, the catalog, messages and the export header have new fields.
Some right values are now incomplete for one longest window: those of all keys after a lowered watermark, and those of a state whose operator gains a source that it does not store.
After another keyed operator, timers emit times that no source has had, so a lowered watermark marks all times that the wrong one had expired.

**An export of 0.4.0** (rolling-1) has no TTL in its header, and at first the importing version's stood for it. But each head has its expiry and its latest time, which give the exported TTL (`ExportedTtls`).
A state without any line counts as expired up to the watermark. 
`ExportedRollingStatesTest.marksExpiredInputOfEarlierReleaseByExportedTtl` and `marksAllInputOfEarlierReleaseIfStateHasNoEntry` replace the test of the former estimate.

**No fix exists** for two cases, which are now in `guarantees.md` and `upgrades.md`:

- A record that reaches no `withEventTime`. The function that gives its time is part of the later version, so the job never computes it. Two jobs whose inputs differ only in that time have equal checkpoints, but
  different right answers. "Incomplete" is right for both only if it holds for ever, for each state that is added to such a source. A backfill does read those records. The clock and the permitted lead bound all others.
- An export of 0.4.0 after a longer window, before that has filled. Its entries and expiry times equal those of a job that always had the long window, and whose input began at the oldest entry.
  "Incomplete" would be wrong for each such younger job, for up to a whole window.

A second model checked both arguments. The first holds. The second does not: the guide permits "incomplete" wherever a state may lack a record, and this fix already accepts that for one window.
That case became [rolling-1](rolling-1-export-before-window-filled.md), and is fixed.

For the input of 0.4.0, which stored no read times, the estimate from watermarks remains.

The fix of [copies-1](copies-1-rolling-state-imported-by-release.md) has since replaced the bound by the exported TTL, and its two tests, with `ExportedRollingStatesTest.marksAllInputOfStateThatEarlierReleaseHasStored`.
