# An upgrade that failed before a checkpoint blocked its corrected version

Found by a model's independent test of upgrades.

**Symptom.** A version added a source with the wrong file and was rolled back. The source with the correct file was then refused as replaced input.

**Cause.** The start of an attempt stores its positions, so that a start at "latest" survives a restart, and nothing removed them again.

**Fix.** An attempt records the sources that no checkpoint has. If it completes none, the next version drops those that it lacks or points to other input.
A source with unchanged input keeps its start offsets, since resolving "latest" again would skip records. To change only the start setting, run a version without the source first, as a fallback does.
A `skip` or an edit [keeps the list](operations-lead-added-sources-after-edit.md).

**Tests.** `JobVersionTest.forgetsSourceOfVersionThatCompletedNoCheckpoint`, `keepsStartOffsetOfUnchangedSourceUntilFirstCheckpoint`. **Cost.** A field appended to the stored attempt.
