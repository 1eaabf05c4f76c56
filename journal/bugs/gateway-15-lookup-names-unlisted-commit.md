# gateway-15: a lookup named a checkpoint that was not listed

**Found by** a model's review (known4-23), and shown by a model's independent test (`lookup_names_unlisted_checkpoint.py`): after an erasure in a job without workers, lookups named a checkpoint that `keylane checkpoints` lacked.

**Cause.** The commit of an erasure, import, restore or other edit advanced the recovery point, but only the workers' checkpoints entered the history.

**Fix.** The history lists each such commit as completed, with the job's offsets and a duration of 0. It is marked as an edit, so `status` and the other users of the last checkpoint still get the workers' last one.
The entries of earlier releases have no time and stay unlisted, so that their replay agrees with their snapshots.

**Test.** `StoredStateTest.listsCommitsOfImportAndEditButNotAsLastCheckpoint`.

**Cost.** Two Raft entries and the stored checkpoint have a further field. Edits count toward the history's 4,096 outcomes.
