# Dead letters and skipping

**Problem.** Dead letters covered only the keyed function. A null key or an undecodable record stopped the job until new code was deployed.

| Question | Decision |
|---|---|
| One handler per job, or per stream? | Per stream. A keyed stream's existing tag also covers the steps that lead to it, because its author already expects that. |
| A `flatMap` that emits and then throws | Its output is held until it returns, so a dead letter can be replayed without duplicates. Mutable records are copied for that. Only covered functions pay. |
| A decoder's exception | A dead letter, unless a cause is a network, timeout or authorization error. Otherwise an outage of a schema registry would turn a whole topic into dead letters. A registry client that reports an outage with another exception defeats this. |
| A malformed line | One Jackson parser for a file cannot continue after a syntax error, and opening it again is quadratic. Lines are now split before decoding. A recovery then also skips lines without parsing them. |
| Skipping by moving the offset | Rejected: the records between the checkpoint and the failed one would be lost. The log holds the record's location instead. |
| Restarting after a skip | The command ends the attempt. Only changing the phase would let the workers' repeated report of the same failure stop the job again. |

A keyed record did not know its source, so with a union an operator could have skipped the wrong record. Source and partition now share one
number, which is unchanged for a job with one source.
