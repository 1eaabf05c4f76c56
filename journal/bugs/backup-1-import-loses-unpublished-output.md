# backup-1: an import dropped the output of completed checkpoints

**Found by** a model's independent test of the data tools.

**Symptom.** After a crash, `state export` and `state import --replace` exited with 0, and 300 of 4,200 results never appeared.

**Cause.** An export did not say whether its checkpoint's output was published, and the import deleted the job with its outboxes.

**Fix.** An export waits up to 5 s for a running job, and names in `pending_output_epochs` what is not known to be published. `ImportGuard` accepts it only if the destination's
progress covers those epochs, in any cluster. A header without the field is checked against the replaced job instead. The last commit of an import or restore takes effect
only if the replaced job has completed no checkpoint since that check.

| Option | Verdict |
|---|---|
| Ask only the coordinators | They forget a publication after the last commit when the leader restarts, so a `FAILED` job could never be exported and imported. |
| Trust the inspected progress | The first version, with which the finder's script still lost 400 results in one run. An inspection shows the progress record of an open transaction too. The guard now opens the stream, as a takeover does. |
| Read the destination in the export | The default of `inspectStream` fences the stream, which would restart a running job with a custom sink. |
| Publish the outboxes from the command | Would avoid the refusal, but needs a second takeover outside the workers. Starting the job once does the same. |

**Tests.** `ImportGuardTest`, `StoredStateTest.replacesNoJobThatHasCompletedCheckpointSinceImportCheckedIt`.

**Cost.** Exports have format version 3. An import of a crashed job's export is refused until the job has run.
