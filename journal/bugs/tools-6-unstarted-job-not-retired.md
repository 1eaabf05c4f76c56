# tools-6: a restore did not retire an imported job that had not run yet

**Found by** a model's independent test of the operator's tools. It was a lead of an earlier test.

**Symptom.** A savepoint of a job that had just been imported was restored in another cluster. The original then started, and both published the same results.

**Cause.** The job had no output stream yet, so the restore found nothing to mark.

**Fix.** The restore stores a reservation in the job's first stream; see the entry of known-10.

**Test.** `OutputSuccessionTest.letsOnlyOneRestoreContinueOriginalWithoutStreams`.

**Cost.** One more record per restore.
