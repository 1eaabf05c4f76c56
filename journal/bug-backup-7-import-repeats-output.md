# backup-7: an import repeated the output of timers or of an added partition

**Found by** a model's independent test of the data tools.

**Symptom.** `state import --replace` without `--repeat-output` exited with 0, and 20 results appeared twice.

**Cause.** The guard compared only the offsets of partitions that both sides had.

**Fix.** A partition that the new state lacks counts as offset 0. The coordinators keep the last epoch with output across attempts, the export names its job, and an import is refused if
that job has output after the export. A job of another instance with any output, at no earlier offsets, may have come from the same export, and is refused too.

**Tests.** `ImportGuardTest`, `StoredStateTest.remembersLastOutputAndCountsLaterEpochsAsPublishedWithoutWorkers`.

**Cost.** One more field in a job's record.

**Left.** If a job from export A fires timers, is replaced by export B, and A is imported before that job has output, the timers' results repeat.

**Expected failure.** `ImportGuardTest.refusesExportWhoseTimersFiredInEarlierImportedJob`. The guard's input equals that of a harmless repetition of an import, which must be accepted. A fix needs the coordinators to store, across replacements, which exports had output after them. That was not attempted.
