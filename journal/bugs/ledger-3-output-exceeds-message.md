# Over 512 MiB of output in one checkpoint ended the worker

**Found by** a model's independent test of the core. With a heap of 8 GiB, 600 records that each emitted 1 MB ended the worker. One record with that output ended it at each start, and no offset was named.

**Cause.** A task's outbox travels in one segment, and only the segment's entries had a limit. From 3 GiB of heap on, the budget for incomplete checkpoints exceeds the largest message.

**Fix.** The output and the writes of one task and epoch have a limit of 500 MiB, in which writes count up to the 256 MiB of one key group.

- One record above it fails with its offset, and can become a dead letter.
- Several records above it fail the attempt with the offset of the last. A replay mark makes the next attempt separate them.
- The output of a source's record, and the merged output of a chained task, are checked too. They have no mark, so such a failure can repeat; the second names no record.

**Test.** `TaskMemoryTest.namesRecordWhoseOutputExceedsMessageTogetherWithEarlierEffects` and `deadLettersRecordAboveOutputLimit`.

**Cost.** Two comparisons per output record. Not measured.
