# Faults of event time

**Problem.** One number, the job's watermark, served as timer clock, TTL clock, lateness bound and end-of-input signal for all operators.
Each reported wrong result came from two of these meanings parting.

| Fault | Options | Choice |
|---|---|---|
| A record dated 2100 expires all state | Drop it; cap the watermark at the clock; ignore it for the watermark | Ignore and count. A cap would still jump over a backlog. The harness's clock starts at 0, so its bound uses the real time unless a test sets the clock. |
| An added window finds its backlog late | A watermark per operator in the exchange; a floor per operator in each shard; a floor per operator in the checkpoint | The checkpoint. The cursor restarts at the minimum, and old operators keep theirs as a floor, so a running job pays nothing. With the shard entry, the export had omitted it once already, and a chained job wrote it to each shard in each epoch. |
| A raised lateness reopens a window | Store the old lateness; refuse the change; store the highest `watermark - lateness` | The last. It merges by maximum like any watermark, so the coordinator knows nothing of windows. |
| The end of one source ends the input | Let event time end alone; hold it | Hold. Ending alone would make the other source's records late in a shared window. The price: with an endless source without event time, the last windows of a file never fire. |
| The end of input expires all state | Freeze expiry for all timers; only for those without an event time | The second, so that an event-time timer gives the same result on bounded and endless input. Ended partitions send their last real watermark in a range of their own, which makes the frozen value deterministic. |
| Sessions split or overlap | A tombstone with a TTL; keep the closed session for one gap | Keep it. A tombstone's TTL is fixed when it is written, so a raised lateness defeats it. The price is one more timer per session. |

A session must fire 1 ms later than other windows, and its result would then be late for a following window. That stage's watermark now trails by 1 ms.

## Lowering a watermark

Changing only the numbers would let replicas answer differently, because each has reclaimed other entries. Comparing the replicas and writing the
differences is not enough either: a merge that still uses the old watermark can drop an entry after the comparison. The command therefore writes each
affected entry again. That is linear in the state, with the job paused, and was not measured at scale.

## Wrong guesses

- Limiting the watermark that a task gives to storage also limited the one that a stage gives to the next, and chained jobs never finished.
- The harness ran default methods of `KeyContext` on its proxy, so the new counts were 0 there.
- The simulation's test of the lowering passed while the command itself threw on a missing job name.

## Repeated callbacks

Running ahead, warm-up and recovery all repeat user code, and recovery cannot avoid it. Refusing each callback that changes a field would refuse buffers
and counters. The harness instead records the calls of such a callback, runs it again on the recorded values, and compares. It does not see static
fields, captured variables or I/O.

## A timer that fired twice

Watermarks per operator introduced a bug, which simulation seed 810 found within the same release. After a rescale, an
operator's watermark can be above the start of its shard's timer scan. A record then set a late timer, which waits in its
key's queue; a scan page loaded it from the uncommitted changes meanwhile, and the cursor fired it again. Ignoring loaded timers at or
below the operator's restored watermark fixed it. The first version of that change also ignored processing-time timers, and failed 3% of the seeds.

The cause is general: a task's cursor restarts at the lowest position of its operators and shards, and code asked the task where it should
have asked the operator. Reading every use of the cursor and of the task's end-of-input flag found five cases:

| The decision used | Wrong result | Found by |
|---|---|---|
| The start of the shard's scan | A late timer fired twice. | Seed 810 |
| The task's cursor | A timer at the final watermark set another processing-time timer. | Seed 225008426 |
| The task's end-of-input flag | After a recovery, `isEndOfInput` was false for a late timer beyond the last event. | Reading |
| The same flag | Such a timer removed entries that only it sees as expired from the cached collection, so a later timer missed them. | Reading |
| The key group's watermark | An import accepted a timer below its operator's watermark. It never fired, and was never deleted. | Reading |

Now `KeyedOperator.getCursor` is the only position that an invocation or a timer is compared with, and `TaskClock`, which callbacks can reach, no
longer knows the cursor or the flag. Holding input until the cursor has caught up would remove the difference itself, but an added operator
needs that input to catch up. `OperatorCursorTest` has the first four cases, and each fails without its fix; `ExportRoundTripTest` has the last.

## The checker and future-dated records

On input whose only partition had a record dated 2100 and one in microseconds, `checker verify` reported two merchant windows as
missing. The fraud job had correctly kept them open, since such records do not move its watermark. No generated workload has them.
The model [now has that rule](bugs/known-37-checker-future-dated-input.md).
