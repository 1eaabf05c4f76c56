# finished-1: a restored finished job with an added source ended before its timers had fired

**Found by** a model's independent test of the operator's tools.

**Symptom.** A finished job was restored or imported for a version with another bounded source. `keylane run` exited with 0 after 49,152 of 300,000 processing-time timers.
Without the restore, the run processed everything, but said that it had processed nothing.

**Cause.** An attempt restarted the key groups' watermarks for added input only if that reset the final epoch. An import has no final epoch, but keeps the watermarks at the end of input.
So the first checkpoint after the new source's end counted as final. The wrong message came from the first status, which can precede the new attempt.

**Fix.** An attempt restarts the watermarks whenever one is at the end of input and a partition has not ended. Entries of earlier releases apply as before. `run` says that nothing was processed only if the offsets are unchanged.

**Tests.** `FinishedJobTest.restartsImportedEndOfInputWatermarksOnlyForAddedSource`. The message has none, since it depends on a race.

**Cost.** None.
