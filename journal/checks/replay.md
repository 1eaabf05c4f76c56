# Check of the fixes of elastic checkpoints

A model that wrote none of them tested elastic-1, elastic-3 to -9, known4-16 and known4-17 on local clusters, with a file source.

| Tried | Result |
|---|---|
| 5 runs with 8 failing records each (exceptions, fatal ones), skipped in random order; TLS, timers, calls, a rolling sink, two operators, local recovery, `auto`, killed nodes, no workers | Each other record has one result, in order. Each `state get` matched its offsets. |
| 5 crashes of 0.4.0 at an unaligned checkpoint, then workers, `state get` or `skip`; patterns and joins | Exact output; replay-2 |
| 109,030 lookups on two gateways with one `min_checkpoint` for all keys, during 15 pauses and kills | No error, older value, declined checkpoint or value beyond the offsets; known4-16 |
| Erasure, `savepoint create --stop` and two commands at once beside paused, killed and failed workers; a command that is killed in its replay | The job resumes or stays halted as documented. |
| `skip` of an applied record behind an ordering, in both modes | replay-1 |
| The fingerprint's formats of 12 JSON types, in two JVMs and on 0.4.0 | Equal |

## Changed tests

- known4-28: the seed is back in its former list. It passes for other reasons than a fix, so the test that counts scans remains the real guard.
- known4-29 to -31 are stricter than before. For known4-30, one rollback still excuses the restarts of all later moves.
- `CheckpointOffsets` is stricter, and the checkers of `tests/repro` and the planted bug of the floor are as strict.
- The simulation's `LookupReader` had become weaker for elastic jobs: it compared only the identifiers that the client computes. It compares a shard's own commits again.

## Not tried

Kafka; known4-17's shared budget with large values; Protobuf and Avro records; `state erase --map`; a rollback by flow control together with a deferred key; bounded input; an aligned job of 0.4.0 with unpublished output (replay-2 by the code).
