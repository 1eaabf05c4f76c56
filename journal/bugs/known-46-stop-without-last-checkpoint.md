# known-46, known-37: exit codes and status that mislead

**Found by** a model's review of the documents and the journal.

## `cluster stop` exits with 0 without a last checkpoint

**Symptom.** A script that stops a cluster and then exports its state or replaces its topics continues although committed output is unpublished.

**Cause.** The command took the end of the processes for its success.

**Fix.** It exits with 1 if it ended a job that may have been running. It still exits with 0 if no node ran, or if the leader confirms that each job had already stopped, failed or finished: the command then interrupted nothing.

**Test.** `BadInputIT.stopsPausedClusterAndRefusesDataOfAnotherCluster`, which had required 0.

**Cost.** Release 0.2.0 documented the 0, so the changelog has an upgrade step.

## A worker that left on request is shown as lost

**Cause.** A leader knows a lost worker from its last incident, until an attempt includes it again. A worker that returned and left before it had tasks kept that incident. One that left during a back-off was missing from
the failed attempt, so the next attempt recorded its loss.

**Fix.** In these two cases the departure is an incident, `WORKER_LEFT`, which replaces the loss.

**Test.** `WorkerStatusTest.doesNotShowWorkerAsLostThatReturnedAndLeftWithoutTasks` and `recordsNoLossOfWorkerThatLeftDuringBackoff`.
