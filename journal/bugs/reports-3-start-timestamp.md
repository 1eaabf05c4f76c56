# A job needed the segments of its start timestamp for its whole lifetime

**Cause.** Partition discovery searched the timestamp every 10 s, and a worker could not start without that search. The broker's error was discarded.

| Option | Result |
|---|---|
| The reader searches | Rejected: checkpoints, exports and lag would all need a position without an offset. |
| The coordinator asks a worker once it knows that the source is new | Rejected: it needs a new message, and the key sample at a worker's start needs those offsets too. |
| A worker may register unknown offsets | Chosen. |

**Fix.** Periodic discovery calls `Source.listPartitions`, which reads only Kafka's metadata. A failed search logs the broker's error and yields `UNKNOWN_OFFSET`. The coordinator backs off while a new source has no known offset, and idle workers search again.

**Tests.** `ConnectionTest.reportsUnknownStartWhileTimestampSearchFails`, `MembershipTest.waitsForStartOffsetsOfNewSource`, `WorkerTest.registersAgainOnceStartOffsetIsKnown`.

**Limits.** Each worker still searches when it starts. A new job whose search failed at first begins with a merge, unless it declares its former partition counts.

**Independent attempt.** A new job waited during an outage of the remote tier, and then copied the expected 120 records. Each of the three tests fails without its part of the fix.
