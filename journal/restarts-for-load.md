# Restarts for uneven load

**Problem.** At full size (50 workers of 10 tasks, one card and one merchant with 5% each), 0.5.0 restarted all workers twice in each run, without a fault.
Each restart delayed all scores by 1 to 3 s and set the p99. The causes of those restarts were not recorded, so the following comes from the code.

| Cause | Change |
|---|---|
| A task counted as saturated at 60% of its thread's wall time, which includes stolen time. The hot card's task exceeds that while it keeps up. | With over 8 workers, a worker must also have been 2 s behind in each period. Smaller jobs keep the old rule: their hot task delays a large share of the records, and their restart is short. |
| After the isolation of the hot partition, a second restart repaired the worker's plan of threads. That needed a gain of only 4%, so noise could repeat it. | A task is now a thread, so that cause is gone. The hot key group also keeps its task. |
| The balancer gave parts of a partition's key groups to the least loaded task of any worker. Their records then took two commits. | A part stays on its worker, unless only another one can relieve the job's busiest task. |
| Each flow limit started again at 2 records per sender, and doubled once per commit. | A task slot inherits its limit (`RetainedLimits`). |

**Inherited limits have a risk.** The small start is what lets a new attempt measure a burst of expensive records before it admits them all. So nothing is inherited on a worker that has marked such a record,
or after an attempt of under 32 epochs. A burst that kills its worker without a mark can therefore cost one more rollback than before.

**Measured in the simulation** (`RestartCreditScenarioTest`: 6 workers, 30,000 events/s, two workers lost). The figure is the age of the uncommitted input in the 3 s after the restart.

| Mode | Limits start again: mean / maximum, ms | Inherited |
|---|---|---|
| Elastic | 261 / 894 | 88 / 304 |
| Aligned | 111 / 340 | 106 / 360 |

Aligned epochs return credit without a commit, so they gain nothing at this size. The restart rules and the balancer have only scripted tests (`LaggingPartitionTest`, `RescaleTest`, `LoadBalancerTest`).

**Wrong guess.** I first measured the loss of one worker and found no difference. In elastic mode that is a move, which keeps the survivors' limits anyway.

**Remaining.** A new worker has nothing to inherit, and its small windows throttle all senders after a join. A hot partition that stays under 2 s behind keeps its neighbor.
