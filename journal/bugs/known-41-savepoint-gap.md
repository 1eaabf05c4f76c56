# known-41: a savepoint once caused an output gap of 20 s

**Found by** a model's run of `keylane chaos`, seed 830001: a savepoint of 1,024 shards took 136 s on saturated cores. The run's files are gone. Two defects give that symptom, and it is unknown which one it was.

## The tool counted the end of its input as a gap

**How it showed.** Seed 2201 logged a gap of 14 s for a savepoint beside a killed worker. The first guess was the defect below, but the takeover had taken 549 ms, and checkpoints completed throughout.
Their offsets stood still because the 600 s of input had ended while the savepoint was running. Seed 830001 had 200 s of input, so its savepoint probably outlasted that too.

**Fix.** The logged gap ends with the input. It is only a log line, and has no test. The scripted cases never run out of input.

## A takeover waited for the flushes of a savepoint

**Found by** a model's reading of the storage node, not in a run.

**Cause.** A pin seals the memtables of all shards, and the first read of each snapshot blocks the copy loop until its shard is flushed. The same loop read the outboxes for a takeover, and the log for a lagging replica.
After a worker's failure, no output could appear until the queued snapshot reads had ended. Exports, the scrub and copies to other replicas block that loop in the same way.

**Fix.** Reads and deletions of log files, and the measurement of free space that must follow deletions, have a loop of their own. It never waits for the store. An erasure waits for both loops.

**Test.** `ReadTest.servesOutboxesWhileSnapshotReadIsBlocked` got no response before the fix.

**Cost.** One thread per storage node.
