# listed-7 (known4-22): one invalid history row stopped the live job

**Found by** a model's test of the listed issues. An upgrade added a backfill whose line 2,500 was invalid, and the whole job failed. After the line was corrected, it stayed failed, because its input was replaced.

**Cause.** The history was an ordinary source of the live job.

**Fix.** A failure that would stop the job, and that has left no effect, suspends only that reader of the backfill. Its position stays, so the state remains incomplete. `status` names the row and three remedies: `skip`, dead letters,
or a renamed state for corrected input. A changed file suspends the backfill too, instead of failing the attempt. `keylane run` still exits.

| Rejected | Why |
|---|---|
| Validate the history when a worker starts | It would pause the live job for a parse of all files, at each start. |
| Continue in the corrected file | No checkpoint proves that the rows before the offset are unchanged. |
| Suspend after an exception of the job's code | It may have partial effects, or be an outage that a restart cures. |

**Left.** A correction needs a renamed state, which repeats the backfill. An added or removed history file still stops the job, with that remedy in its message.

**Test.** `InvalidHistoryTest` runs each remedy.

**Cost.** The worker's report has another field. A job with an invalid history row is `Degraded` instead of `FAILED`, so it has an alert of its own.
