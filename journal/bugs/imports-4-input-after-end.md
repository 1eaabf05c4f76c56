# imports-4: other edits of a finished job's export still lost input

**Found by** a model's review of the fix of [operator-1](operator-1-import-of-finished-job.md). A model's independent test of that fix found the removed identity too.

**Symptom.** The import accepted a changed offset or a removed identity beside the `watermark` that marks a partition as ended, so that it is never read.
It also accepted a new source for windows, or an offset with a lower `watermark` for any operator, at the end of input, where each record is late.

**Cause.** The check covered only an offset without a `watermark`.

**Fix.** All are refused, with the edit that lets the job continue. An export repeats an ended partition's offset as `end_offset`, which reveals a change.
An added operator may still read a new source, since it has its own watermark, and so may [one without windows](finished-1-restored-job-ends-before-its-timers.md), which drops no record. `ImportedOffsetValidator` already refused empty `source_offsets`, and a renamed source with the same input.

**What remains.** Exports of 0.1.0 and 0.2.0 have no `end_offset`. With the same identity, a changed offset equals that of a partition that ends there, unless the import reads the input.

**Tests.** `ExportHeaderTest.refusesChangedOffsetOfEndedPartitionUntilItsWatermarkIsRemoved`, `ImportedOffsetValidatorTest.refusesEndedPartitionOnlyWithoutIdentity` and `ExportRoundTripTest.refusesUnreadInputForOperatorOfFinishedJob`.
The import [now refuses](imports-9-exports-of-early-releases.md) such an export of an earlier release.

**Cost.** One more optional field in export format 3. A finished job whose window operator has a source without partitions needs a lower `min_watermark` for its import.
