# known4-16: a lookup lacked records that its elastic checkpoint had only logged

**Found by** reading the manual of 0.4.0. On a cluster with 400 records/s, three workers and faults, 14% to 24% of the results lacked a record before the offsets of their checkpoint.

**Cause.** A shard has its own worker's partitions up to the checkpoint's offsets, and those of each other worker up to a cursor. That is an exact prefix of each partition, but nothing recorded the offsets at a cursor.
During a replay, a key could have any part of its logged records.

**Fix.** A result reflects exactly the input that it states, or the lookup fails.

- The leader keeps the offsets of each committed epoch that a cursor has not passed (`CommittedOffsets`), and sends those at the cursors with each notice (`LoggedInput`).
- A result lists the partitions in which it ends before its checkpoint's offset, as `applied_offsets`. Without any, it has exactly the checkpoint's input.
- During a replay, a key is served only when all its logged records are applied: after the first pass, unless a failed record has deferred it.
- If the leader lacks the offsets at a cursor, the gateway repeats the read until a later checkpoint has them.

| Option | Verdict |
|---|---|
| Align each epoch while a gateway subscribes | Built and first discarded; see the second fix. One paused worker stopped the commits of all: `namesListedCheckpointInEachLookupWhileWorkerIsPaused` saw 1 checkpoint instead of over 5. |
| Refuse keys with a logged record | A hot key would be refused for ever. |
| Name an earlier checkpoint | A key with records from two workers can match none: it has later input of its own worker, and earlier input of the other. |
| Send local records through the log too, and admit whole checkpoints | Each shard would equal an earlier checkpoint, with no new field. But each record would take two commits, and no rollback could remove a slow key's burst. Not built. |

**Tests.** The simulation's lookups now compare the stated input with the records that the model has applied to the key (`JobModel.checkAppliedOffsets`).
Without the fix, that failed in each of three elastic seeds, as did `LoggedRecordScenarioTest.statesOffsetsBeforeLoggedRecordInLookup` and `refusesLookupOfKeyWhoseRecordBlocksReplay`.
`tests/repro/inputs/random_lookup_faults.py --elastic` had not checked offsets, and now does. In one run with four faults, all 17,035 results that it compared were exact, and 11,494 of them had `applied_offsets`.

**Cost.** A client that compares a result with `keylane checkpoints` must apply `applied_offsets`. Lookups get 503 during the first pass of a replay, which [a slow key prolongs](known4-15-17-slow-replay-and-guest-limits.md), and for a key whose record keeps failing.
After a change of the leader, the keys of a paused or crashed worker can get 503 until it continues or is replaced. A notice of an unaligned checkpoint has its vector, and the offsets of a few epochs per worker.

## Second fix: the stated offsets were a weaker promise

The released manual says that a lookup has the state of the checkpoint that it names, and that this state includes the logged records. A client of 0.4.0 does not read `applied_offsets`, so it still got a wrong answer.

- A result with `applied_offsets` now needs `accepts_applied_offsets` in the request. Otherwise the gateway repeats the read until a checkpoint has applied all input of the key's worker, or answers 503.
- For a minute after such a lookup, the gateway's subscription makes the leader align each epoch. A gateway without them aligns nothing.

**Tests.** `returnsNoStateWithoutLoggedRecordByDefault`, `ElasticScenarioTest.alignsCheckpointsOnlyWhileLookupsNeedAllInput` and `ElasticSimulationTest.returnsExactLookupsUnderRandomFaults`; each failed without it.
The simulation's other lookups set the new field, so they check what they did before. The new random test passed 200 seeds.
With two faults each, `random_lookup_faults.py --elastic` compared 10,757 results, none with `applied_offsets`, and with `--applied-offsets` 9,005, of which 8,482 had them. All were exact.

**Cost.** While any client sends default lookups, an elastic job has the latency of an aligned one: a slow worker delays all output, and a lost one restarts all workers.
The first lookup after a minute waits for an aligned checkpoint. If a worker is paused or down at that time, it can get 503. Subscriptions have a new field.
