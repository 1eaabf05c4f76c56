# seeds-5: a delayed directive made a worker ignore its leader

**Found by** a run of 100,000 new simulations at `4234d591`, as seed 6020879 of `RandomRun.runSeed`. The first job of a cluster stayed `STARTING`, because its worker never began the triggered epoch 1.

**Cause.** A worker ignores a directive whose history and job instance both differ from those of its attempt. The attempt had started before the cluster had a history. A former leader's directive from before the job's creation
then arrived, and replaced the worker's job instance with the empty one. Once the leader had created the history, all its directives differed in both. The refused scans and the shard move in that run were unrelated.

**Fix.** A running attempt keeps the job instance of its assignment. Release 0.2.0 did not have this comparison.

**Rejected.** Taking the instance only from the newest directive: the assignment can arrive before any directive of its leader.

**Test.** `WorkerTest.followsFirstHistoryAfterDelayedDirectiveWithoutJob`, for both orders. The seed passes on its commit with the fix.

**Cost.** None.
