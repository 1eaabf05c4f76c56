# Check of the fixes of output ownership, claims, exports and discarded imports

By a model that wrote none of them. It read their diffs, and ran local clusters with Kafka and file sinks, each case once unless a count is given.

| Tried | Result |
|---|---|
| 2 exports and imports of a job with an ordering, a join, a pattern, sessions, panes and rolling state, with a backfill and 2 kills (104,220 records); 1 more after the fix of claims-1 (38,940 records) | No false checksum error; the output equals the model's. |
| Imports of a crashed job without sinks, with and without `pending_output_epochs` | Accepted |
| Exports with appended or interleaved lines of a second state (twice each) | Accepted |
| The same appended lines after a truncation (twice) | **claims-1**, fixed |
| `state get` and `state export` with the file of a job that has another TTL | **claims-2**, fixed |
| A job of 0.4.0 with 2 topics and 2 directories: a restore that fails at the last directory, 2 discards, then the original on 3 workers | It continues exactly once. |
| Then its old savepoint, a new one after a reader took the files, the original again, and an import without 1 topic and 1 directory | Refused, continued, refused, continued |
| 6 output topics and 3 workers: topics recreated under the running job and after a crash, a replaced sink, a second instance | Exact counts; the second instance is refused. |
| An elastic crash with an older output directory: 2 exports, an import, a savepoint, a stop, then the right directory | The import is refused, and the savepoint waits. All 7,266 results appear once and in order, and both workers get tasks. |
| The same with 2 tasks per worker, and an erasure instead of the import and savepoint | The erasure waits for the output (ended after 60 s). All 7,503 results appear once and in order. |

## Changed tests

- `RestartChecker`, `PromiseChecker`: as strict for all earlier tests, because only the new scenarios enable the exemptions. There they last for the whole test.
- `EntryCountTest`: as strict. One input lacks the checksum, since it replaces an entry by a removed one to test the count.
- `JsonLinesSinkTest`: the reversed assertion follows inputs-3 and refuses more. No test remains for two runs that 0.4.0 has both admitted.

## Not tried

- Races of two instances, several Kafka clusters, bind mounts, a resumed export directory, and the procedure for adding a destination.
- A skip while output is deferred, and deferred output for Kafka.
- A worker looks up a discard in another cluster only for markers, not for claims. A new job, or a version with a new topic, may therefore be refused for the claim of a discarded import.
- A discard reaches only the destinations of the version that the command loads.
