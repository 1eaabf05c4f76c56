# Broadcast state, patterns and destinations after 0.4.0

By a model that wrote none of the tested code, and then the fixes. Each find ran on separate processes and failed at least twice; its control passed. The machine was overloaded, so no time limit was judged.

| Id | Class, promise | Symptom | In 0.4.0 | State |
|---|---|---|---|---|
| rules-2 | Wrong answer, BC1, BC3 | After a leader change during its load, one worker applies a deleted rule. | Yes | Fixed |
| rules-5 | Wrong answer, BC1 | Kafka elects a former leader with an unreplicated rule, and one read gives 100 and then 200. | Yes | Fixed |
| rules-4 | Wrong answer, BC1 | After compaction is enabled, workers disagree on a key whose tombstone has other bytes. | Only after the cleaner (inputs-4) | No fix exists; an assumption |
| rules-1 | Stop, BC1, BC11 | After the compaction lag is raised, a restarted worker refuses all reads before the newest key. | No | Fixed, but for one unavoidable refusal |
| rules-3 | Hang, BC5 | A worker does not load 220,000 records in 180 s if a frequently updated key has moved. | No | Fixed |

After the fixes, the scripts of rules-1, -2, -3 and -5 pass. In that of rules-5, the first read now waits until the former leader has returned.

## What passed

| Scenario | Result |
|---|---|
| `broadcast/random_compaction.py`, seed 1 before the fixes, and seed 2 with `--add-partitions` after them | Of 10,400 reads, 3,489 have the full history's value, and the others a permitted refusal. |
| `inputs/random_pattern_faults.py`, seeds 1 and 2: new topics, raised ends and planned additions, in 10 rounds with a stopped or killed broker | 8,640 and 4,860 records are in both outputs, once and in order. |
| Five outputs in four destinations, twice, with 9 faults: broker kills, restores, an upgrade, an addition and a lagging destination | 76,851 records are in each output, once and in order. |
| A crashed job of 0.4.0 on a compacted topic with three partitions, then an upgrade and a restore | Four reads of the whole table equal that of 0.4.0. |
| After the fixes: rules and calls beside three restarting brokers; a table of a million keys | 33,881 and 24,000 results equal their models. |
| After the fixes: the scripts of broadcast-6, -10, -11 and -12 | They pass. |

## Leads

None of these was run.

- If the cleaner runs during a load, and replaces a key's second value with an old invalid record, the worker keeps the first value instead of refusing the key.
- Two spellings of one key within a millisecond and a partition make it unreadable until it is written again.
- If a topic gets `CreateTime` and `LogAppendTime` again within the activation delay, a reload may apply the untimed record to a read that has missed it.
- A topic of librdkafka's partitioner with very few keys can match Java's with an addition by chance, so that its old keys are refused.
- With `client.rack`, changing referrals could repeat a long load.
- Claims were only read. Not tried: racing instances across two Kafka clusters, and `add-partitions` with a stale producer beside a broker failure.
