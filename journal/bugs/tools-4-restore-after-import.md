# tools-4: a restore repeated the output of a job that an import had continued

**Found by** a model's independent test of the operator's tools.

**Symptom.** After `state import --replace`, a restore of an earlier savepoint was accepted, and all results since appeared twice.

**Cause.** The import created a new job instance, and left the streams of the replaced one ending at the savepoint.

**Fix.** It records the continuation in the destination, as a restore with `--repeat-output` does.

**Test.** `ImportGuardTest.makesLaterRestoreOfReplacedJobRefuse`.

**Cost.** An import that replaces a job needs the destination.
