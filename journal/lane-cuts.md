# Cuts

**Problem.** A pin needed a job-wide epoch. All lanes then wait for the slowest lane's barrier and drain, and for Raft, without a bound. [lanes](lanes.md) defines a cut;
this entry has what building it changed. The options were compared by reading the code.

| Subject | Rejected | Chosen, and why |
|---|---|---|
| Cursors of a cut P | P for each sender, as in an aligned epoch. A sender that misses the cut has records in its epoch P, which a recovery would then skip. | The true ones, P - 1. The leader calls a vector aligned if each lane's epoch is the same `CUT`. The rule has no state, so a new leader and a seal need no other. |
| Time of a cut | An epoch that the lanes reach by their timers. With an interval of a second, a pin would take several. | The leader names an epoch 150 ms beyond the highest reported one, and lanes catch up with it at once. That costs about eight nearly empty epochs. |
| Admission into a cut | Within the tasks' limits. A task over its budget returns no credit before a checkpoint, so a busy job would miss each cut. | All at once, as in a job-wide epoch. The grants bound it. |
| Commit notice of P - 1 | With the next epoch. Its segments wait for the cut, and so for each other. | A frame to each lane, or a `CommitNotice` to three replicas |
| Records during a cut | Any vector | None beyond P, for at most 3 s. One could otherwise pass the only epoch that can be pinned. |
| A slow lane | Cuts without end | Lanes wait 400, 800 and 1,600 ms. A job-wide epoch follows, so a pin succeeds whenever it did before. |

## A trap

After a cut, the checkpoint is aligned, so storage could delete all outboxes through P. But no lane has read the others' empty sections of P, and a replica refuses what it lacks.
Both lanes of a scenario then stopped for good. While lanes commit, storage therefore keeps the recorded epoch. My first scenario passed without that rule: it also needs
the record of the cut to show P as published, which takes delayed reports.

## Not done

Stops, handovers, edits, idle jobs and the end of input still take job-wide epochs. Their sources are paused or empty, so a cut would gain no latency. It is needed only to delete frames.
A stop by a cut needs `epochLimit` at the cut, so that the seal finds nothing after it.

## A livelock of job-wide epochs

Pulled seed 2123 never finished its bounded input. Each of its epochs took longer than the checkpoint timeout. A declined epoch is still recorded, but never as aligned, and each such record made room for a trigger.
So the newest epoch, which is never declined, was never the one that completed. A scenario with slow acknowledgments and frames showed the same. The leader now triggers nothing after an aligned epoch while declined ones are open.
