# Journal

One file per design decision: the problem, the options with their numbers, and what failed. An entry describes its own time; [docs](../docs) describe the present.
[bugs](bugs) has one entry per bug, named by its id. [checks](checks) has the reports of independent tests.

| Component | Decisions |
|---|---|
| Execution | [execution-model](execution-model.md), [cache-and-timers](cache-and-timers.md), [collections](collections.md), [chained-keyby](chained-keyby.md), [task-threads](task-threads.md), [execution-units](execution-units.md), [record-batches](record-batches.md), [worker-wake-ups](worker-wake-ups.md), [timer-pacing](timer-pacing.md), [windows-and-time](windows-and-time.md), [rolling-state](rolling-state.md), [backfill](backfill.md), [bounded-input](bounded-input.md), [event-time-faults](event-time-faults.md), [worker-cpu](worker-cpu.md), [record-path](record-path.md), [external-calls](external-calls.md) |
| Exchange and flow control | [exchange](exchange.md), [flow-control](flow-control.md), [input-limit](input-limit.md), [stall-buffers](stall-buffers.md), [lane-sections](lane-sections.md), [lane-cuts](lane-cuts.md) |
| Checkpoints and coordinators | [lanes](lanes.md), [lane-commits](lane-commits.md), [lane-seals](lane-seals.md), [lane-lookups](lane-lookups.md), [elastic-checkpoints](elastic-checkpoints.md), [local-recovery](local-recovery.md), [elastic-on-separate-machines](elastic-on-separate-machines.md), [elastic-by-default](elastic-by-default.md), [checkpoint-commit-cost](checkpoint-commit-cost.md), [coordinator-commands](coordinator-commands.md), [coordinator-durability](coordinator-durability.md), [coordinator-states](coordinator-states.md), [raft-transport](raft-transport.md), [five coordinators](five-coordinators.md), [fixed costs](fixed-costs.md), [rescaling](rescaling.md), [restarts-for-load](restarts-for-load.md), [partial-failures](partial-failures.md), [slow-worker-handovers](slow-worker-handovers.md), [diagnosis](diagnosis.md) |
| Network | [channels](channels.md), [transport](transport.md), [tagged-fields](tagged-fields.md) |
| Storage nodes | [segment-log](segment-log.md), [storage-client](storage-client.md), [storage-reads](storage-reads.md), [online-lookups](online-lookups.md), [storage-cpu](storage-cpu.md), [replica-repair](replica-repair.md), [run-repair](run-repair.md), [run-copies](run-copies.md), [scrub](scrub.md), [shard-placement](shard-placement.md), [maintenance](maintenance.md), [thirty-terabytes](thirty-terabytes.md) |
| Store | [store](store.md), [store-memory](store-memory.md), [store-damage](store-damage.md), [large-state](large-state.md), [lost-replica](lost-replica.md), [shard-capacity](shard-capacity.md) |
| Connectors | [kafka-connector](kafka-connector.md), [kafka-batches](kafka-batches.md), [topic-patterns-and-timestamps](topic-patterns-and-timestamps.md), [kafka-publishing](kafka-publishing.md), [deferred-confirmation](deferred-confirmation.md), [partition-check](partition-check.md), [fair-reading](fair-reading.md), [publishing-edge-cases](publishing-edge-cases.md), [connector-measurements](connector-measurements.md), [output-publisher](output-publisher.md), [planned-additions](planned-additions.md), [file-connectors](file-connectors.md) |
| Formats and job API | [broadcast-state](broadcast-state.md), [codecs](codecs.md), [destinations](destinations.md), [record-serializers](record-serializers.md), [schema-evolution](schema-evolution.md), [value-fidelity](value-fidelity.md), [dead-letters](dead-letters.md), [job-harness](job-harness.md), [unsafe-defaults](unsafe-defaults.md) |
| Tools | [command-line](command-line.md), [deployment-examples](deployment-examples.md), [object-savepoints](object-savepoints.md), [regional-recovery](regional-recovery.md), [run-savepoints](run-savepoints.md), [shared-exports](shared-exports.md), [state-editing](state-editing.md) |
| Measurements | [baseline](baseline.md), [headline](headline.md), [latency](latency.md), [ablation](ablation.md), [scale](scale.md), [production-conditions](production-conditions.md), [library-costs](library-costs.md), [correctness-costs](correctness-costs.md), [costs-after-0.4](costs-after-0.4.md), [where-time-goes](where-time-goes.md), [where-time-goes-on-one-machine](where-time-goes-on-one-machine.md), [simulated-full-size](simulated-full-size.md) |
| Tests and reviews | [simulation](simulation.md), [chaos](chaos.md), [power-loss](power-loss.md), [promise-check](promise-check.md), [promise-verdicts](promise-verdicts.md), [lookup-and-elastic-histories](lookup-and-elastic-histories.md), [release-check-0.4](release-check-0.4.md), [code-review](code-review.md), [design-review](design-review.md), [dependency-assumptions](dependency-assumptions.md), [regression-scripts](regression-scripts.md) |

## Commits that are not on main

Of all hashes in the manual, the journal and the sources, two name commits that are not in the repository. No equivalent can be proved for either, so their results cannot be repeated on the same code.

| Hash | Results | Nearest commits on main |
|---|---|---|
| `4cae9c2a` | 25,000 elastic seeds, 30 minutes of elastic chaos, and the full-size run with paced triggers | It had the paced triggers of `3b680bc4`, and lacked the fixes `5dacb870` and `7f5f8fdb`. |
| `5c7d1b31` | The histories 41013 to 41015 of [release-check-0.4](release-check-0.4.md) | Their table has it between `b462ab52` and `a0e418f4`. |

## Superseded decisions

| Entry | Superseded part | Successor |
|---|---|---|
| kafka-publishing | The barrier in steps of 1 s after added partitions | [The merge](bugs/eventtime-1-moved-keys.md), and [planned additions](planned-additions.md) |
| coordinator-durability | No commit waits for its backup. | [known-6](bugs/known-6-loss-of-all-copies.md) |
