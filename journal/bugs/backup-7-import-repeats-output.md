# backup-7: an import repeated the output of timers or of an added partition

**Found by** a model's independent test of the data tools.

**Symptom.** `state import --replace` without `--repeat-output` exited with 0, and 20 results appeared twice.

**Cause.** The guard compared only the offsets of partitions that both sides had.

**Fix.** A partition that the new state lacks counts as offset 0. The coordinators keep the last epoch with output across attempts, the export names its job, and an import is refused if
that job has output after the export. A job of another instance with any output, at no earlier offsets, may have come from the same export, and is refused too.

**Tests.** `ImportGuardTest`, `StoredStateTest.remembersLastOutputAndCountsLaterEpochsAsPublishedWithoutWorkers`.

**Cost.** One more field in a job's record.

The first version missed imports after other imports; see [recovery-2](recovery-2-older-export-after-import.md) and [recovery-3](recovery-3-unnamed-export-imported-twice.md).
