# operator2-5: an erasure of a job without workers waited until its timeout

**Found by** a model's independent test, on the tutorial's directory (`tests/repro/operator/erasure_waits_for_aborted_epochs.py`).

**Symptom.** `state erase` waited for "the trimming of its log" on each storage node. The job had finished, and its last attempt had ended with uncommitted epochs. A crash of the cluster leaves the same.

**Cause.** A log file stayed until the published epoch had passed its highest one, aborted or not. The erasure commits one epoch, and no worker added further ones. Only a file with nothing but aborted segments was exempt.

**Fix.** A purge also deletes a file whose checkpoints all precede a published commit, since each is then published or aborted. It discards no outbox above the published epoch.

**Rejected.** `isAborted` knows only the last change of attempt, so it fails after a second edit. The purge's own checkpoint misses the files of a later edit.

**Test.** `PurgeTest.deletesLogWithAbortedEpochsAboveTheLastCommit`.

**Cost.** None. If a job crashes with uncommitted epochs after an erasure's deletion and before its purge, that purge still waits for the next attempt or a repeated command, which decides them.
