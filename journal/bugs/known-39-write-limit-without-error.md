# Over 256 MiB for one key group never gave the size error

**Found by** a model's review of the journal, and shown by its test with recorded histories: a record that wrote 288 MB caused a series of rollbacks or the worker's exit.

**Cause.** The size was checked when the segment was complete, after a rollback or the copies had intervened. That check also knew no record.

**Fix.**

- The write set checks its size as it grows, and after the last callback, which includes the deletes of `clear`. The exception is that of any invalid record, so a dead letter or `skip` passes it.
  An entry that the record overwrites counts once, as in the segment: `EntryDeduplicator` runs before a refusal.
- If several records of one epoch exceed the limit together, the attempt fails with the offset of the last. Each is valid, so there is no dead letter. A replay mark makes the next attempt approach it one record at a time.

**What remains.** Only the worker that failed knows the mark. Each other worker starts an attempt by sending 2 to 4 records; if those exceed the limit together, the failure repeats until `skip` passes one.
For records of over 32 MiB, [a token](known-39-several-large-records.md) now separates them on all workers.

**Test.** `TaskMemoryTest.deadLettersRecordAboveWriteLimit`, `namesRecordThatExceedsWriteLimitTogetherWithEarlierOnes` and `countsOverwrittenEntryOnceInWriteLimit`.

**Cost.** Two comparisons per write. Not measured.
