# adoption-7: the procedure for adding a destination failed as written

**Found by** a model that followed the manual of 0.4.0. The restore resumed the job on its old workers, whose first checkpoint again lacked the destination.

**Cause.** The manual and the error message omitted that the old workers must end before the restore.

**Fix.** Both now list that step. No behavior has changed: a destination without progress looks like one whose progress was deleted, and only a restore declares that it is new.

**Not done.** `JobHarness.upgradeJob` still accepts a version with an added destination.

**Test.** `added_destination_procedure_fails.py` follows the page. The repository has no new test, since only text has changed.
