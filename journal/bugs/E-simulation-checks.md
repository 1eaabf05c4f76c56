# Checks of the random simulations had become weaker

**Found by** a model's review of the history of the fault tests.

| Weakness | Now |
|---|---|
| Any number of `OverloadException` restarts passed. | `RestartChecker` accepts one, and only in a run that has had a burst of 300 records. After the last fault, at most five attempts may start, apart from rebalancing of attempts that have completed a checkpoint. |
| With an idle timeout, any watermark could precede any record. | A watermark may pass a partition only at an offset where that has had no record for the timeout, and only up to the highest watermark of that checkpoint. |
| The densest timer programs had no chained operator. | They have one as often as others. `TaskPropertyTest` gives them fewer records, since one seed took minutes. |
| Input paused at 20 unread offsets. | It does not pause, except at 100 while a disk stall outlasts the run's steps. Runs with the production store first kept the pause, because 600 of them filled a test heap of 4 GiB without it. Much of that was the model, with a copy of all entries per checkpoint. These now share their entries, and the pause is gone. |
| No run had a delayed chained watermark. | Half of the window operators feed a keyed operator. No result may be late there, and its watermark must trail by exactly the documented delay. |
| Only the number of uncommitted records was bounded, and only during the faults. | Each task's cache and pending work are bounded too, also during the catch-up. |

The original bound for the idle timeout, the minimum over all partitions, cannot be restored: it is wrong once a partition is idle. The new one does not check how long a watermark keeps ignoring a partition within the checkpoint of its next record.

**Result.** The stricter checks found no bug in the system. The margins of the memory bounds, 64 KiB and 128 records, are about three and ten times the largest excess in 1,200 runs.

**Test.** `PlantedBugTest` has three more bugs that the runs must detect: a partition that is idle after an eighth of its timeout, an undelayed watermark behind a window, and a cache that ignores its budget.

**Cost.** A seed takes longer on average, because of the bursts and the backlog.
