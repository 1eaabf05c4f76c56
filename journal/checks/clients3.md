# Check of composite sources, bounded tables and asynchronous dead letters

A model tested 91e2fa91 on real processes, on four busy cores, so it judged no time limit. The scripts are in `tests/repro/inputs`. Each find ran once or twice before its fix, and passes with it.

| Finds | Class | Trigger |
|---|---|---|
| [clients3-1, -2](../bugs/clients3-1-2-bounded-topic-as-table.md) | Wrong answers | A bounded topic as a broadcast table |
| [clients3-3](../bugs/clients3-3-nested-history.md) | Stop | A `HybridSource` as a history |
| [clients3-4, -6](../bugs/clients3-4-6-topic-as-history.md) | Hang, crash | Added partitions of a history's topic |
| [clients3-5](../bugs/clients3-5-nested-pattern-names.md) | Stop | The patterns `orders` and `orders.eu` |
| [clients3-7, -8](../bugs/clients3-7-8-released-fingerprint.md) | Wrong refusals | A job of 0.4.0 with broadcast state |

| Run without a violation | Size |
|---|---|
| `composite_sources.py`: `nested-live`, `topic-switch`, and `grown-history` with two workers, aligned and elastic | 4,000 to 6,000 results each, and a killed worker |
| With the fixes: `three-tiers`, with an unplanned addition, and elastic with planned ones; `forgotten-history` | 6,500 results each; no start |
| With the fixes: `random_async_letters.py`, seed 1 aligned and seed 2 elastic | 12,000 events, 9 failing steps and 8 killed workers each; two destinations, and one lookup of all keys |

**Runs without a verdict.** One failed because the script took `STARTING` for a failure, and one found its port in use after the previous run.
Seven runs of `bounded_addition_from_release.py --crash` had no logged record, because a merge aligns the checkpoints. Their `savepoint create` waited for unpublished output, as documented.

**Only read.** The file sink's claims and commit records, the snapshot of input files, `GatewayClient`, and the overlap of destinations.

## Leads

None of these was run.

- `BroadcastSource.fromBounded` of a `HybridSource` opens only its history, so the worker should wait forever. So should a backfill of a `HybridSource` that the job itself nests as the live source.
- A restore, an import or a portable savepoint of a nested `HybridSource`.
- A Delta Lake table with column mapping, or with a current file that the directory lacks, is not refused.
- Not tried: recreated output topics, outages of destinations, and lookups during faults.
