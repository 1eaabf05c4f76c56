# Check of the fixes for replays, budgets and end offsets

A model that wrote none of them tested `b817b52e` on real processes, on three cores. It found [bursts-1](../bugs/bursts-1-skip-forgets-version.md), a stop. The runs marked with * had its fix.

| Fix | Run | Result |
|---|---|---|
| 0084a78d, da72c59b | `elastic/replay_beside_other_source.py`: skip, stop, savepoint and a killed worker with an idle timeout; two killed coordinators and a savepoint with a drift limit* | 34,598 and 12,918 exact results. The first run's history had replay steps in which the other source advanced. No command read input. An earlier run ended with an error of the script. |
| e456591a | `inputs/random_lookup_faults.py --elastic --seed 12`, 5 faults | 23,323 results matched their offsets, 14,036 of them with `applied_offsets`. |
| 0a2c2be8 | `core/random_bursts.py`: seed 31 with 6 tasks and empty maps; seed 32 with 4 tasks, up to 200,000 entries and 300,000 reads | No deadlock, ended process or wrong read |
| aecea4ce | A backlog of 40,000 records in a chained job with 4 tasks, one run each | With one key, 280 epochs (0.4.0: 288). With three keys and rare calls, 452 (400). With 500 keys on busier cores, 871 (not compared). |
| e93e7379, 26166b3a | `inputs/commands_after_bounded_addition.py`: additions with restarts, erasures, a stop and a skip | bursts-1 |
| da72c59b | `inputs/elastic_job_after_deleted_topic.py`* | Passed |

**Only read:** e04dc1e6 and 62c212df; the waits among the three budgets; the refusals after an import, a rollback, a hybrid source or an upgrade; a command's replay with an empty directory, two patterns or an attempt without a checkpoint.

**Changed tests.** `BoundedTopicTest.startsAfterAddition`, `listsReplayStepThatLookupNames`, `PointReadBudgetTest`, those of known-43 and `random_lookup_faults.py` are as strict as before, or stricter.
`failsToLookUpEffectOfLoggedRecord` expected the logged record's effect. Its replacement checks the new contract instead: the result states that it lacks the record.

**The proof for [the half-applied skip](../bugs/known4-16-half-applied-skip.md)** is valid, but shows a trade-off and not that no fix exists. Its first premise is availability.
Aligning each epoch that has a record with several effects would remove the bug. Jobs whose records have one effect would stay elastic, and the others would lose that mode's benefit.

**Untried leads.**

- With two patterns named `orders` and `orders.eu`, the first claims a deleted topic of the second in a command's replay.
- After a restore, the same version is refused if a partition was added to its bounded topic and has not ended in the savepoint. The error names the remedy.
- Lookups, erasures, exports and backfills during a replay with two sources.
- Large output for dead letters beside an exhausted `PointReadBudget`, where all threads pass the permit.
