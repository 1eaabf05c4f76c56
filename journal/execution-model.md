# Execution model

## Problem

One key must run at 100,000 records/s while reads take 2 to 60 ms, and the body of a user function must be pure so that
it can run on arrival. These decisions were made by reasoning, before any measurement.

## API

| Option | Verdict |
|---|---|
| `future.thenAccept(...)` per read, as in Flink | Rejected. The order of sibling callbacks follows response order unless the engine serializes them, and the body can reach writes. |
| The body gets a read-only `StateReader` and returns one callback; a callback may name one continuation | Chosen. The body cannot write or emit, and there is exactly one order of callbacks. |

## Flow control

The starting design queues records at the sender when credit runs out, and needs a credit reserve for the oldest
unaligned epoch. Instead, only sources pause: what was read is always sent. Memory is bounded by credit plus one batch
per task, and a barrier never waits for credit, so there is no deadlock to reserve against.

## Read floor

The floor is the newest checkpoint of any *evicted* entry, not the last completed checkpoint. Everything newer is still
in the cache. It trails by seconds, so applying a checkpoint is off the read path.

## Control protocol

Every control message carries cumulative state. Loss, duplication and a change of leader then need no retry logic.
Epoch triggers are not in Raft: sources define the cut, so any trigger is safe.

## Output takeover

No checkpoint of a new attempt completes until its takeover has finished. So at most one attempt has unpublished
output. Output had to wait for the takeover in any case, so this costs no visible latency.

## Export

The store has one version of each entry, so a scan of a running job would mix checkpoints. A pin is committed with a
checkpoint, and replicas open a snapshot exactly when they apply it.
