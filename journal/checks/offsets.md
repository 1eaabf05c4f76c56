# Check of the fixes for stored positions, ends, patterns and additions

A model that wrote none of them read the changes, and ran each scenario once on a local cluster, unless stated. No time limit was judged.

| Scenario | Result |
|---|---|
| Ends inside an aborted transaction, raised and then removed: across a planned addition, an unplanned one, and with data of 0.4.0 | 3 times 2,800 results in order |
| A bounded hybrid source loses its ends, with three planned additions and a crash | 2,800 in order |
| A planned addition beside a running bounded source, a crash, and a version without ends | 500 in order; the bounded version's restart is refused (endpoints-7) |
| An undeclared topic with the default partitioner, two planned additions and a crash | 2,400 in order; no log mentions a merge |
| A pattern with `startAtLatest`: a topic that 0.4.0 had dropped, a new topic, an import, a restore, a reused name | 600 of 600 |
| A finished window job of 0.4.0, unchanged and with raised ends | Accepted and refused, as intended |
| The fraud job with declared counts and three killed and repeated additions (`random_additions.py`) | 1,200 of 1,200 scores, also for a later job |

**Finds.** offsets-1 and offsets-2 are wrong refusals or messages, and are fixed. No run lost, repeated or reordered a record.

**Changed tests.** `KafkaTopicsTest` is stricter. `MembershipTest` adds the required confirmations, and `MemorySourceTest` expects the earlier refusal's remedy.
Three tests of `PartitionAdditionTest` moved to the default partitioner with equivalent assertions. So they give up that a custom partitioner needs no merge, which is the cost of listed-2.

**Not run.**

- Skips (erasure-7, erasure-12), payments-4, the drift limit, retention beyond an end, stale producers, and an upgrade from files to a hybrid source were only read.
- A bounded merge that outlasts its 5.5 minutes before its ends are raised.
- A sampled record outside its key's default partition should now make a new job merge, like a custom partitioner.
- `--translate-offsets` with a reused source name, and a `KafkaSource` as history.
