# backup-11: `savepoint create` always failed on a crashed cluster

**Found by** a model's independent test of the data tools.

**Symptom.** The command waited 60 s for output that had been visible long before the crash.

**Cause.** Without workers, the published epoch is the one in the last commit, which is below that commit's own.

**Fix.** Epochs in which no stream has output count as published.

**Test.** `StoredStateTest.remembersLastOutputAndCountsLaterEpochsAsPublishedWithoutWorkers`.

**Cost.** None. After a crash under load, the last checkpoint does have output, and the job must run first.
