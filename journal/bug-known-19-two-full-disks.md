# Two replicas whose disks other files have filled cannot trim (open)

Found by a model's review of the documents.

**Symptom.** The job stops until an operator frees space on one of the two. Nothing is lost, and it then resumes by itself (`LogTrimmingTest.keepsLogsOfTwoFullDisksAndRecoversWhenSpaceIsFreed`).

**Cause.** An unflushed log can be deleted after a flush, which needs space, or once both peers have flushed it. With two full disks, only one peer can. Deleting the log then would leave a single copy of committed state.

**Not fixed.** It needs space that is reserved for a flush, such as a preallocated file of the memtables' size. That was not tried.

**Test.** `LogSpaceTest.failsToTrimUnflushedLogsOfTwoFullDisks`, which is expected to fail.
