# Check of the fixes of hybrid, bounded and broadcast sources

A model tested 156515bb on real processes, on four busy cores, so it judged no time limit. It ran the fixes of [clients3](clients3.md) and [verdict-1](../bugs/verdict-1-forgotten-end-offset.md).
The scripts are in `tests/repro/inputs`. The stall of a backfill ran twice, and each other find once. Each has a passing control or, for sources-4, a run with complete end offsets.

| Finds | Class | Trigger |
|---|---|---|
| [sources-5](../bugs/sources-5-wrapped-table.md), fixed | Wrong answer | A table from a wrapped topic whose end offsets forget a partition |
| [sources-4](../bugs/sources-4-forgotten-history.md), fixed | Hang | A history whose end offsets forget a partition |
| [sources-1 to -3](../bugs/sources-1-3-open-composite-sources.md), open | Refusal, hang, stop | A stable compacted table; a `HybridSource` as a table, as a backfill's nested source, or behind a wrapper |

| Run without a violation | Size |
|---|---|
| The scripts of earlier finds on hybrid, bounded and broadcast sources | 24 cases, once each; two of them with the fixes |
| `nested_sources.py`: `transfers` (a restore, an addition to the history, an import), `backfill` and `from-release` | Three tiers and two workers |
| `portable`: on a mirror with higher offsets, and elastic on one with equal offsets | Savepoints after 3,303 and 817 of 3,500 results |
| With the fixes: `growing-history`, `wrapper_hides_forgotten_partition.py`, `bounded_addition_from_release.py`, `nested_pattern_names.py`, and `bounded_topic_as_table.py --wrapped --case addition` | Once each |

**Runs without a verdict.** Two had timestamps that the broker refused, one added a destination in an upgrade, and one found its port in use.
One restore was refused because the script's mirror had deleted records of an unread partition.

**Only read.** The fix of clients3-8.

## Leads

None of these was run.

- A fetch response that also has compacted records beyond the end offset should refuse a table whose own range is intact.
- A portable savepoint within the second tier, on a mirror with other offsets; an import within a history.
- The earlier scripts of broadcast-4 to -8, -10, -13, -15 and -17, features-15, adoption-4 to -8, listed-20 and erasure-7.
