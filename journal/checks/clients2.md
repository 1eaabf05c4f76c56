# Check of destinations, patterns, bounded sources and dead letters

A model tested 077dc676 on real processes, on three cores; the later runs had its own fixes. The scripts are in `tests/repro/inputs`.

**Finds.** [clients2-1 and -2](../bugs/clients2-1-2-end-offsets-omit-partition.md) omitted a partition, and [clients2-3 and -4](../bugs/clients2-3-4-replay-after-changed-topics.md) blocked an elastic job with a pattern. All are fixed, and their controls pass.

| Run without a violation | Size |
|---|---|
| `random_destination_faults.py`, seed 1: aligned, two Kafka clusters and two directories | 153,110 records, 37 reopenings, 24 attempts |
| Seed 2: elastic, a hybrid source, a backfill, planned additions and rescales | 180,355 records, 39 reopenings, 25 attempts |
| Seed 3: local recovery, a wrapped source, topics with and without transactions | 91,259 records, 61 reopenings, 19 attempts |
| Seed 4: elastic, a wrapped hybrid source, a backfill and 7 unplanned additions | 60,034 records, 27 reopenings, 13 attempts |
| Seed 5: elastic; restores and imports of jobs that stopped beside a failing destination | 147,049 records, 32 reopenings, 15 attempts |
| Seed 6: elastic, a hybrid source and a backfill; 8 savepoints after crashes | 108,803 records, 21 attempts |
| `random_dead_letters.py --elastic`, seed 2 | 12,000 events, 22 failing steps, 8 operators, 6 attempts |
| `random_file_faults.py`: Delta Lake and elastic, seed 21; CSV and chained, seed 24 | 60,000 and 36,000 events, 7 faults each |
| `merge_at_retention_limit.py` | 18,000 events; two new attempts after the backlog's deletion |
| `random_pattern_faults.py --elastic`, seed 22 | 4,680 records of 4 topics |
| `random_lookup_faults.py`, seed 23 | 8,048 lookups, 8 faults |
| `random_addition_faults.py`, seed 25; `random_table_faults.py`, seed 26 | 6 additions; 24,000 answers from a million keys |

In one process, 20,000 mutations each of Avro, Protobuf, JSON, `forRecord`, `STRING` and `LONG` bytes gave only values or declared errors.

**Wrong expectations.** Two runs failed by their scripts, which were corrected:

- A failing step after a keyed function also discards the function's writes. That is intended, and the manual now says so.
- A merge spools only a backlog that exceeds its look-ahead. Like any job, a smaller one stops if retention overtakes it.

The Delta Lake log was written by hand, and has only `add` actions.

## Leads

None of these was run.

- A merge clears its spool once it has emitted all copies, before a checkpoint covers them. `takeSpool` also drops all partitions if one starts before its copies.
- An addition to a bounded topic that is the history of a `HybridSource` renumbers the live partitions for a restarted worker.
- A Delta Lake table with column mapping, or with a current file that the directory lacks, is not refused.
- After a crash of an elastic job, the restart of all workers postpones a new topic, with only a warning.
- Not tried: an outage beyond 64 MiB of held output, a user's own destination, and dead letters of asynchronous calls, timers and Kafka encoders.
