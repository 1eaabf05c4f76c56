# admin-1: an import with `--replace` repeated another cluster's files

**Found by** a model's independent test of the operator's tools.

**Symptom.** A new cluster's job failed on the output directory of an old cluster. `state import --replace` of an earlier export then let it continue there, and 20 results appeared twice without `--repeat-output`.

**Cause.** `--replace` alone admitted the new job to the directory. The import had compared its offsets only with those of the replaced job, which had not written that output.

**Fix.** The new job inherits only the replaced job's right to the directory (`Destination.isAdmitted`). Otherwise it fails on that output, as after an import without `--replace`.

**Test.** `ImportGuardTest.continuesOnlyOutputOfReplacedJobUnlessItMayRepeatOutput`.

**Cost.** None known.
