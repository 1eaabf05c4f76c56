# known-13: a worker at half speed is never relieved

**Found by** a model's benchmark on separate machines.

**Symptom.** A job at full size fell 100 s behind after one machine slowed down.

**Cause.** Only a worker below 40% of the median speed, with less than half of the cores of a peer, is excluded.

**Open.** No fix has been tried.

**Test.** `WorkerSpeedsTest.failsToFindSaturatedWorkerAtHalfSpeed` is expected to fail.
