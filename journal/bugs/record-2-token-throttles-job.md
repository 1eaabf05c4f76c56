# A job with occasional large records stayed behind the admission token

**Found by** a model's independent test of the core with recorded histories, as record-2. Its script was lost, and was not rerun.

**How it showed.** After one rollback for [large records](known-39-several-large-records.md), a job that got one now and then stayed throttled and did not catch up.

**Causes.** Each large record reset the token's limit to 1. Each of its twelve cycles also had one use per task, so 80 tasks needed about 1,000 uses even with only cheap records.

**Fix.** Once the limit has risen, a large record lowers it by one step. A cycle with a risen limit has at most 8 uses.

**What remains.** The backlog that builds up behind the token is itself a burst if it holds several large records. The simulation has two workers, four partitions and 200 cheap records per second, and runs for 120 s after a burst:

| One large record per | Lag in records | Restarts | Lag if only timers lower a risen limit |
|---|---|---|---|
| 5 s | 0 | 1 | 0 |
| 3 s | 16,985 | 6 | 12,464 |
| 1 s | 18,437 | 6 | 20,715 |

The last column is a failed attempt: the token ends sooner, and the backlog causes the next rollback. A fix needs the size of a record's effects before its admission, or a way to take back an admitted record.
With 500 tasks, the four cycles at the limit of 1 took over 2,000 uses. They now end after 400 uses, once they have reached each task, because any may begin with a large record. That gives 565 uses, and the count still grows with the tasks.
Even [a limit of one pending record](known-16-rollback-of-a-burst.md#second-attempt) does not avoid the first rollback.

**Test.** `LargeRecordScenarioTest.catchesUpAfterBurstDespiteLargeRecordEveryFiveSeconds` and `AdmissionTokenRingTest.endsWithinThreeMinutesForEightyTasks` and `endsWithinThreeMinutesForFiveHundredTasks`.
`failsToCatchUpAfterBurstWithLargeRecordEverySecond` and `failsToEndWithinThreeMinutesForThousandTasks` are the expected failures.

**Cost.** A second burst can meet a higher limit than before, and so cost another rollback. With over 100 tasks, so can an unmarked large record among the first four of a task. Not measured.
