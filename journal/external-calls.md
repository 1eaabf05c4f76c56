# External calls that release the key

## Problem

`callAsync` holds the key until the response, so a key runs at one record per round trip: 100 per second with a model of 10 ms.
Its queue then throttles the source. One card with 0.5% of the traffic slowed a job from 42,000 to 9,000 records/s. Each request was also one call.

## Options

Only the first was built.

| Option | For | Against |
|---|---|---|
| **`context.emitAsync`**: the record's state is applied and its key released; it stays pending until its output is written | Epochs, flow control, dead letters and the order of chains already follow pending invocations. No format or protocol changes. | The response cannot change state. It needs a keyed function. |
| `stream.mapAsync` as a stateless step | The same form as Flink's `orderedWait` | A stateless step runs inside a callback, which may still fail and discard its output. Before a keyed operator, it would have to hold back barriers, offsets and watermarks in the exchange. |
| Requests in the checkpoint, as Flink stores them | A checkpoint does not wait for the model. | A stored format for requests and handlers, to save 10 ms of a checkpoint |
| A chained operator that calls | No engine change | It holds its own key. With a random key it loses the order. |

- Order is per key, not per task, so one slow batch delays only its own keys. A record without a call waits only if it has output and its key has held output.
- Batches form in `CallScheduler`, so `callAsync` gets them too. A batch that waits for the concurrency limit keeps growing, so overload raises the batch size.
- A handler that used its callback's context or a `StateFuture` would see later records' writes. Both now throw.

## Results

In the simulation, with 10 ms per call, a key at 5% keeps over 80% of the rate in both checkpoint modes, which `EmitAsyncScenarioTest` asserts.
`benchmarks/run model-calls --sampled --scale 0.3 --parallel 2`, one verified run on 32 idle cores: 338,000 events/s with a card at 5%, and 302,000 without, a ratio of 1.12 (target 0.8).
The checkpoints' p99 under that backlog was 1.2 to 1.3 s; the run had no case without calls for comparison.
A job outside the checkout, with an HTTP model, published 145,000 results once and in key order through a killed worker and an upgrade.

## `open`, `close` and metrics

Functions open once per attempt, not once per process: a recovery then replaces a broken client, and meters leave with their task. The price is that a large model must be static.
Metrics ignore runs ahead. Otherwise each function would have to test `isSpeculative()`, and a count of 200 records could be up to 400.
They are not exact across failures, as record outcomes are, because that would put arbitrary names into each checkpoint.
