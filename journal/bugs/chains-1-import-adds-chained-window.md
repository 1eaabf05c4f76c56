# chains-1: after an import, an added window dropped the results of the window before it

**Found by** a model's independent test with recorded histories.

**Symptom.** The importing version added a window after one with an allowed lateness. It rejected all 400 updates as late.

**Cause.** An import restarted the watermarks for an added operator only if a source was new or behind. But the input of a chained operator also trails `min_watermark`, by the output delays before it.

**Fix.** An operator that is added after an output delay starts without a watermark.

**What remains.** An export of 0.1.0 lists no operators, so an added one looks like one without state. A refusal would reject the unchanged export of every such chained job.

**Tests.** `ExportRoundTripTest.restartsWatermarkForOperatorThatIsAddedAfterOutputDelay`. The import [now refuses](imports-9-exports-of-early-releases.md) such an export of an earlier release.

**Cost.** None.
