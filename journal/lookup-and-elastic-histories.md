# Recorded histories of lookups and elastic checkpoints

A model that wrote none of the code ran this check. Real processes on 4 cores of an overloaded machine, so no time limit was judged.
The sequential checker now also compares each lookup (all 11 states) with the model at its checkpoint. It reported all 3 planted errors.

## Promises

| | Promise | Result |
|---|---|---|
| P1-P4 | Source order and exactly once; a checkpoint equals its offsets; output only after its checkpoint; timers after their records | Held in both modes |
| P5 | Backpressure, and recovery without help | Held |
| L1 | A lookup has only committed state; all values of a key come from the named checkpoint | Held. Elastic: one committed position of the key's history, not compared with the checkpoint's name. Expiry is only bounded, not exact. |
| L2, L3 | Results in key order; never older than `min_checkpoint`; 409 after a restore | Held |
| L4 | An error rather than a guess; documented statuses; tokens limited to states; no keys in errors or logs; complete pages; erased keys are gone | Held, except the note on large results |
| L5 | A running gateway serves while all workers and coordinators are down | **Violated in 1 of 14 simultaneous outages** |
| L6 | A second lookup is older by at most `gateway.max-staleness` | **Violated across gateways in a partition** |
| E1 | Elastic: stored state plus logged records equals the input, through wipes, rescaling, shard moves and a lost coordinator log | Held |
| E2 | Elastic: exports and savepoints are refused after an unaligned crash, and exact afterwards | Held (no savepoint was restored in this mode) |

## Finds

1. L6 (`lookup_commands.py partition`). A gateway that is cut from the coordinators at the same checkpoint as one storage node answers 200 from that checkpoint
   while the job runs on, and `/ready` stays 200. After 12 s one gateway gave 1-1088 and the other then 1-639. The code has no bound.
2. L5 (`lookup_commands.py outages`). Storage can learn of a commit whose notice the gateway never gets. Lookups then fail with 503 until a leader returns.
3. Docs, elastic-checkpoints.md: the first listed checkpoint after a recovery is often unaligned, with later offsets. An erasure without workers is refused; it does not wait.
4. Minor: results of 10 to 20 MB got 503 "no replica is reachable and current" in 3 of 5 requests, once instead of 422. The machine was overloaded.
   A lookup can name an erasure's commit, which `keylane checkpoints` does not list.

Finds 1 and 3 were fixed in `142b904f`. Find 2 is the known issue lookups-2.

## Runs

| Code | Mode, seed | Faults | Records | Keys looked up | Exports | Result |
|---|---|---|---|---|---|---|
| 6331cc0e | elastic, 9101 | Random, all roles | 137,804 | 11,270 | 6 | Correct (a) |
| 6331cc0e | elastic, 9102 | 5 crashes at unaligned checkpoints; export, savepoint, erasure, wipes, upgrade, rescale, decommission, stop | 118,576 | 25,712 | 3 | Correct (a) |
| 6331cc0e | elastic, 9104 | Unaligned crash and loss of all coordinator logs, twice | 24,602 | 4,959 | 1 | Correct; the list of checkpoints is lost, as documented |
| 6331cc0e | elastic, 9105 | Workers; transactions, idle timeout; 6,208 of 6,237 checkpoints unaligned | 208,969 | 11,858 | 5 | Correct |
| 6331cc0e | default, chained, 9103 | Random, storage and coordinators | 96,704 | 12,774 | 7 | Correct |
| 6331cc0e | default | 40 bad or extreme requests, erasure, restore, import, log loss, partition, outages | | | | Finds 1, 2, 4 |
| New credit and record path, early merge | default, 9106 | Bursts, hot and slow keys, pauses, 1 MiB cache | 471,882 | 10,242 | 3 | Correct |
| The same | default, 9107 | Crashes with commands | 81,043 | 16,512 | 5 | Correct (b) |
| The same | elastic, 9108 | Bursts and pauses | 467,745 | 8,617 | 1 | Correct |
| New credit and record path | default, fraud job, 9201 | Up to 40,000/s, hot share 0.6, pauses, 5 kills | 3,245,100 | | | Correct |

(a) Two rules of the history checker fired that describe only aligned checkpoints: at most 16 open epochs, and all output below an attempt's last offsets precedes the next attempt's
first checkpoint. Later elastic runs skip them. (b) The checker first flagged 47 lookups at the erasure's unlisted commit; they equal its parent checkpoint.

Wrong guess: the first two partition runs passed, because the cuts were some milliseconds apart, so the gateway's floor excluded the cut replica.
