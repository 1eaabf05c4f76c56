# One early record let storage reclaim live state

Found by a model's independent test of event time.

**Symptom.** A record 200 days ahead of a backlog expired all state, and merges removed it within seconds, before an operator could lower the watermark.

**Cause.** Segments carried the current watermark as the limit for reclamation.

**Fix.** They carry a confirmed one (`ReclaimProgress`). A watermark is confirmed when it has since advanced by as much as the largest step that led to it, up to a day, and after a step of a minute or more also in 16 epochs.
After one early record the watermark stands still, so only a day in one attempt confirms it. A producer with a wrong clock advances it, but needs as long as the error, or a day.
Checkpoints store the progress, so restarts neither confirm a jump nor stop reclamation.

A clearing skipped expired elements, which a lowering would now always restore. It deletes all that are not reclaimed, and scans again if a read has dropped some from the task's view.

**Rejected.** A fixed delay in processing time: a fast replay would keep all its state for that long. Counting late records: an idle job has none.
The first version asked for 16 epochs after every step, which failed `keepsStoreAndLogSizesLevelWhenKeysWithShortTtlChurn`.

**Remains.** The job still runs on the wrong watermark: its timers fire, and its writes replace expired entries. Enough early records confirm the jump.
[replicas-1](replicas-1-first-step-is-no-jump.md) and [replicas-2](replicas-2-cleared-elements-return.md) correct two gaps of this fix.

**Tests.** `ReclaimProgressTest`, and three cases in `WatermarkScenarioTest`. The task tests read the storage watermark in place of the checkpoint's, and now read the latter.

**Cost.** Space is freed one or two checkpoints later, or 16 to 32 in a fast replay. After a real gap in event time, reclamation pauses for as long as the gap, at most a day. A job whose watermark has stopped frees its last
expired entries after up to two days. Some clearings take a second scan. None of this was measured. Checkpoints have a new field.
