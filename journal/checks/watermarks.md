# Check of the fixes of watermarks, panes, orderings, joins, patterns and longer TTLs

A model that wrote none of them read the eight commits, and ran local clusters.

| Run | Result |
|---|---|
| `random_temporal.py` without its two evasions: a hybrid source with a live backlog, drift, a planned addition, an import, a rescale, 3 faults | 45,035 records, exact |
| The same from 0.4.0, upgraded under load with waiting records, joins, patterns and panes; 3 kills | 31,260 records, exact |
| 0.4.0 on the upgraded directory, its savepoint and its export | All 3 refused by their versions; the directory then continued |
| A join's lateness raised twice, records older than the first TTL, a restore | 60 of 60 pairs, no expired one |
| Invalid JSON at 50, 200 and 990 levels | [watermarks-1](../bugs/watermarks-1-deep-invalid-json.md), fixed |
| Late records for a pattern after an import with another key group count | [watermarks-2](../bugs/watermarks-2-late-record-ends-partial-match.md), fixed |
| After both fixes: their cases, the script of core-3, and `random_temporal.py` with an import and a rescale | All pass; 17,985 records |

The admitted remainders of listed-12, features-4, features-8, features-13 and core-2 now have `@KnownIssue` tests.
The changes to existing tests are as strict as before: they move helpers, pass a new argument or add cases.

## Leads (read, not run)

- After an import with another key group count, `orderByEventTime` before a plain function can deliver a late record uncounted.
- A join's sequence numbers now reach 2^56, so a tool that rounds JSON numbers in an export merges records of one key and time.
- The preview of an unread partition ignores the dead-letter predicate, so a first record that only it declares invalid holds the watermark until the boundary.
- `keylane skip` compares the last failure's partition and offset, but not its source.
- Not run: failing merges, edited panes, removed orderings, skips, branches with different delays, and Avro.
