# recovery-3: a second import of an export of 0.2.0 fired its timers again

**Found by** a model's independent test of the fixes to recovery and imports.

**Symptom.** The second import was accepted after the timers of the first had fired.

**Cause.** An export of 0.2.0 names no job, so its epoch was compared with those of the imported job, which start again at 1.

**Fix.** The coordinators remember that a job was imported. Such a job is never the exported one, so any output of it refuses the import.

**Test.** `ImportGuardTest.comparesEpochOfUnnamedExportOnlyWithJobThatWasNotImported`.

**Cost.** One more field in a job's record.
