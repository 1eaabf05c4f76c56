# payments-4: workers that waited for an import missed a planned addition

**Found by** a model that tested the fraud job of 0.4.0 (`waiting_workers_miss_boundary.py`): 100 of 100 moved cards had the refund before the purchase.

**Cause.** A worker looked for partitions and boundaries only at its start and within an attempt. The planner took stored partitions that no worker had seen for an unplanned addition, and merged by timestamps.

**Fix.** A worker without an attempt runs the same periodic discovery. After an import, a restore or another command, no attempt starts until a worker has registered all stored partitions, and so their boundaries.
A discovery also continues after its first find, since a second addition may follow during the wait.

**Test.** `WorkerTest.registersEachAdditionWithItsBoundaryWhileItHasNoAttempt`, `AlignmentTest.waitsAfterCommandUntilWorkerHasSeenAllPartitions`.

**Cost.** Idle workers ask Kafka for metadata every 10 s. A job in this situation starts up to 20 s later, and shows the cause meanwhile.
