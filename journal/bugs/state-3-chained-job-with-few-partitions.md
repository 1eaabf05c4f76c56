# state-3: a chained job with more tasks than partitions read a few records per checkpoint

**Found by** a model's independent test of the core. With 210 tasks and 12 partitions, `random_faults.py` (seed 202) never caught up with 170 records/s.
`chained_job_with_many_tasks.py` shows it without a fault: 300 checkpoints covered 10,800 of 15,000 records.

**Cause.** A task limits its sources by its own credit in the later exchanges, which was an equal part of its worker's. Its records spread over all tasks, so the job
used only the parts of the tasks with partitions. Growth limits shrink while under a quarter of them is used, and that cancelled most of their growth.

**Fix.** In an exchange between keyed operators, a worker's credit is divided among its tasks with unread partitions. The other tasks keep their parts.

Simulated, with a backlog of 20,000 records:

| Workers x tasks, partitions | Records in 100 checkpoints before | Checkpoints for all records now |
|---|---|---|
| 2 x 32, 1 | 622 | at most 20 |
| 4 x 16, 4 | 2,224 | at most 20 |
| 3 x 70, 12 | 3,961 | at most 20 |
| 3 x 70, 210 | all in 10 | at most 10 |

**A wrong guess.** A small heap starts with windows below one record. Raising them after a task's first record gave only 11,003 records for 3 x 70, and the first row has a large heap.

**Tests.** `BackpressureScenarioTest.raisesCreditWithinFewCheckpointsIfFewTasksOfChainedJobHavePartitions` had 58 of 2,000 records without the fix. `throttlesOnlySourceIfManyTasksFeedSlowChainedOperator` guards the other direction.

**Cost.** A worker's credits in such an exchange can sum to once more than before, so timers and records together can exceed a window further. Not measured.

**Limit.** The credit of a worker without partitions stays unused, so a job with few partitions on very many workers may still start slowly. That was not run.
