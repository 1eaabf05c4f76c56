# recovery-2: after an import, an older export fired published timers again

**Found by** a model's independent test of the fixes to recovery and imports.

**Symptom.** Two exports had the same offsets, and timers had fired between them. Importing the later and then the earlier one repeated their results.

**Cause.** The guard looked only at the replaced job's own output, and an imported job has none yet.

**Fix.** For such a job it also reads the exported job's streams, as a restore does. Each import that replaces a job records that it continues the exported one, so only the same export passes a second time.

**Test.** `ImportGuardTest.refusesEarlierExportAtSameOffsetsAfterImportOfLaterOne`.

**Cost.** An import over a job that another import has just created may need `--repeat-output` although nothing would repeat.
