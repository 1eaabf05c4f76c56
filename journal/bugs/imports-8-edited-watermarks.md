# imports-8: an import inferred a lowered watermark from an edited header

**Problem.** To lower a watermark, the manual had users edit four fields. The import then guessed which cleanup watermarks ([imports-1](imports-1-cleanup-watermarks-after-lowering.md),
[imports-6](imports-6-key-group-change-reopens-windows.md)) and timer times ([imports-2](imports-2-stale-timer-time.md)) were stale. A lowering by 1 ms kept windows closed, and any lowering
ignored the output delays ([chains-5](chains-5-unchecked-output-delays.md)).

**Fix.** The header has `watermark_checksum`, and an import refuses a mismatch. `--lower-watermark` declares a lowering. It runs `JobWatermarks.lowerWatermarks`, as the coordinators do for
`state lower-watermark`, and omits the states that `WatermarkLowering` deletes. The import merges the lists for another `key_group_count` itself. The three inferences are deleted.

The checksum omits the operators' names and hashes doubles, so a renamed operator and the rounding of `jq` 1.6 pass. It has a second half for lists that a program has merged as the manual of 0.3.0 said.

| Rejected | Fault |
|---|---|
| `state lower-watermark` after the import | Waiting workers start in between, and drop input as late. |
| The scan of `WatermarkLowering` within the import's edit | It reads all three replicas to reconcile reclaimed entries, of which a new job has none. |
| Only comparing the header's redundant fields | It misses a consistent edit. It remains for headers without a checksum, as does a refusal of a cleanup watermark over 1 ms above its operator's. |
| Covering the partitions' watermarks | Users replace `source_offsets` to give a job other input. |

**Tests.** `ExportHeaderTest`, and `ExportRoundTripTest.omitsTimerTimeOfWindowsOnlyIfWatermarkIsLowered`.

**Cost.** An operator with watermarks must stay in the header when the job drops it. An export of 0.3.0 whose `key_group_watermarks` were removed looks lowered, and is refused.
