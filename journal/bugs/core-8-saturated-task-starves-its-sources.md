# A task that a hot key saturated stopped reading its own partitions

**Found by** a model's independent test of the core. Beside a backlog with 80% on one key, the records of another source waited for over 40 s in the partition of that key's task.

**Cause.** A round polled the sources only if no input from the exchange waited, and the other tasks refilled that queue. Their records could also use the whole limit of the flow.

**Fix.** Each round may poll 256 records, whatever waits. The task's own partitions may also use an eighth of a flow's limit, however much the others have sent, unless the limit is below 16 records.

**Test.** `SaturatedTaskTest`, for the share of the round. A first version on the simulated cluster passed without the fix, since its tasks did not saturate.

**Cost.** A flow can exceed its limit by an eighth. Not measured.
