# known-13: a worker at half speed is never relieved

**Found by** a model's benchmark on separate machines.

**Symptom.** A job at full size fell 100 s behind after one machine slowed down.

**Cause.** Only a worker below 40% of the median speed, with less than half of the cores of a peer, was excluded. Time that a hypervisor steals showed only as the lateness of a timer.

**Fix.** The worker reads the stolen time from `/proc/stat`, and counts it as paused. A second condition excludes a worker below 75% once the job has had a backlog for 10 s, if the others would be faster without it:
those that wait for no core must have more spare cores than its work needs.

**Wrong guess.** The expected failure had one peer, which used 3 of its 4 cores. Excluding the slow worker would have made that job slower, so the case is now one that must exclude nobody.
Raising the one threshold would also exclude the worker of a hot key on a machine that all workers share, since busy threads wait more than idle ones.

**Test.** `WorkerStatusTest.excludesWorkerAtHalfSpeedOnlyWhileJobHasBacklog`, `WorkerSpeedsTest.findsBottleneckOnlyIfPeersWouldBeFaster` and `StealMeterTest`. No real hypervisor was used.

**Cost.** A worker that stays at half speed can pass the speed test, and is then excluded again after a backlog of 10 s. The readmission delay limits that to once in about 2 minutes.
