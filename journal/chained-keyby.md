# Chained keyBy

## Problem

Keys finish out of order, so a second keyed operator would see one partition's records out of order. It also needs its
own watermark: the first operator's timers fire by a quota, at a different pace in each task, and their output must not be
late. A job without a chain must not pay for any of this. The options were compared by reasoning; only the chosen one was
built.

## Structure

| Option | Verdict |
|---|---|
| One task with several timer cursors and epoch counters | Rejected: a fragment index in every class of the hot path. |
| One watermark for all fragments, with all due timers fired in each epoch | Rejected: a burst of timers would exceed the size of a segment. |
| Separate key groups for each fragment | Rejected: placement, export and rescaling would all change, and an operator could not change its depth. |
| One exchange whose rounds cycle through the fragments | Rejected: a fragment could not start an epoch before it has drained the last, so the slowest read would bound the checkpoint rate. |
| An unchanged `Task` and `Exchange` per fragment, behind a storage client that merges their segments | Chosen. |

Records for later fragments are written to the outbox, and split off when the epoch has drained. That gives them the
atomicity, the epoch and the byte budget of other output without new code in the executor. The price is that a fragment
cannot prefetch during alignment, so each fragment adds one read latency.

## Order

Sorting only the second operator's input is wrong. If a card's records come from two partitions, the first operator may
emit the counts 1 and 2 in one order, and the sort deliver them in the other. So the sources are a fragment too, and every
keyed fragment sorts.

"Timer outputs after the records" has the same fault: a timer that ran before a record of its key would be delivered
after it. A timer's output therefore sorts just before the next record of its key in the epoch, and last only if there is
none. `ChainedOrderTest` checks both.

## Watermarks

A checkpoint has one watermark per key group, which must be the last fragment's, because storage reclaims by it. An earlier
fragment that resumed from there would see expired state again and reopen windows. Each shard now has one entry with the
watermark of each operator. Adding them to the checkpoint would have multiplied the Raft entry by the depth.

Each fragment loads all timers of its shards and skips the others' without a charge to its quota. A key range per fragment
would save that work, but would tie stored timers to an operator's depth.

## Flow control

Sources may read as many bytes per epoch as the first exchange grants, and pause while a later one is exhausted. The first
version gave them the smallest credit of any exchange, but a later exchange's bytes say nothing about their own. The
credit also caps a task at `outputCreditBytes` (2 MiB) per checkpoint.

## Checks

Without the sort, 4 of the first 36 simulation seeds fail. Without restoring the fragment watermarks, no failure appeared
in a short run of the simulation, so `TimerBurstOrderTest` scripts that case.

Property seed 108 combined a chain with the densest timers, one-entry scan pages and 3 ms checkpoints. It passed, but took
127 s of CPU, because each checkpoint compares all state. Programs with that density of timers now get no chain.
