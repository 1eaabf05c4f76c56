# A repeated savepoint confirmed files whose fsync had failed

**Found by** a model's independent test with loop devices. `savepoint create` failed on a full thin pool, its repetition and `verify` succeeded, and after a remount up to all of the bytes were zeros.

**Cause.** After a failed fsync, Linux keeps the pages readable and marks them clean. The repetition verified the unfinished files from the cache and continued them, and its own fsync had nothing to write.

**Fix.**

- `RunFileWriter` gives each writer a file of its own, and copies the intact parts of an earlier writer's file into it. One process thus writes each byte and sees the result of the fsync. That also covers
  an assistant that continues a failed one's file.
- `verify`, `--base`, and the check of finished files that a repetition keeps read with direct I/O. The last check is new.
- A repetition accepts and deletes the temporary file of a manifest whose writer was killed, and `PrivateFiles.writeFile` deletes that file after a failure.

Writing the kept parts again in place was rejected without a trial: ext4 logs that it has left the failed extents unwritten, and a new file depends on no such state.

**Test.** `RunFileTest.dependsOnNoPageThatEarlierWriterHasLeft`, and `SavepointEraserTest` for the temporary file. No unit test can tell a direct read from a cached one.

One later run of the original script refused all four repetitions; its message was not kept. That did not recur in 4 runs of the script, nor in 17 failed savepoints with varied free space and evicted pages. The cause is unknown.

**Cost.** A repetition reads its finished files and copies its unfinished ones once; not measured. A file system without direct I/O is still read through the cache.
