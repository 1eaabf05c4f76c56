# Handovers on busy machines

## Problem

At full size, release 0.3.0 excluded seven workers. Exclusions and readmissions started an attempt about every 10 s, each with a gap of 2 to 3 s.
The hot partition fell behind without any reaction, because a backlog meant 2 s of the whole job's input, which is 34 s of that partition's.

These rules are tested with scripted workers. Their gains are computed, not measured.

| Rule | Before | Now | Gain |
|---|---|---|---|
| Reference for a slow worker's speed | The median | The slowest worker that would remain, for which the job would then wait | Among speeds of 0.26 to 0.9, a worker at 0.22 stays. One at 0.15 is excluded only during a backlog, and one at 0.05 after 3 s. |
| Readmission of a slow worker | After 15 s | Also once the absences add up to 6 s per member, the assumed cost of a handover | One of 50 waits 5 minutes, and seven rejoin together after 37 s. Up to three workers behave as before. |
| Backlog | Of the job | Also of the worker's own partitions | The 10 s of confirmation start at a lag of about 2 s instead of 34. |
| Hot partition | Its reader moved to the least loaded task of any worker | A worker of its own, with reader and hot key group on different tasks | Its records cross no network and need one commit. That worker reads 119,000 instead of 138,000 events/s. |
| Lost worker | Key groups spread over all workers | A partition moves with its key groups | With 50 workers, 2% of the input no longer needs a shuffle and, with elastic epochs, a second commit. |

**Cost.** With two partitions per worker, the last two rules give one or two workers a third: 47% more than the mean load. So the fastest workers get them.
If the job needs over two thirds of even those machines, spreading would be better, and the planner does not know the utilization.

**Wrong guess.** I first left a partition's reading out of the limit of 1.5 times the mean, since some worker reads it in any layout. With one partition per worker, that doubled one worker's load.

## The overload rule of the interval

`auto` returned to its initial interval when the median checkpoint took over 300 ms. That is 50 ms, although the manual said 100.
Median uncommitted input in ms, in `SlowMachinesCluster` with 16 workers, 10 s and one seed:

| Interval, ms | 30 | 50 | 100 |
|---|---|---|---|
| Aligned, stalls of 15 ms | 199 | 193 | 208 |
| Aligned, stalls of 60 ms | 648 | 775 | 537 |
| Elastic, stalls of 15 ms | 56 | 69 | 92 |
| Elastic, stalls of 60 ms | 104 | 137 | 144 |

Aligned epochs gain nothing from a short interval, probably because the limit of eight checkpoints in progress binds. Elastic ones gain 13 to 33 ms, and long phases on the slowest worker are no sign of overload there.
So the rule is removed. The simulation has no CPU cost of a checkpoint. A job that lacks CPU time now stays at 30 instead of 50 ms until it is 2 s behind, and then has 100 ms as before.

## Next steps

1. Measure these rules on separate machines.
2. A job that keeps up at 100 ms but not at 30 ms stays about 2 s behind. Lengthen the interval with the workers' utilization.
3. Isolate a hot partition on the fastest worker. Today it stays on its reader's, until that one is excluded.
4. A layout that does not follow a failure still divides partitions between workers if the worker count does not divide the partition count.
