# Small responses filled the spool, and a full one never resumed

**Found by** a model's reading of the [spool](topics-1-expiring-backlog-loses-order.md). Unit tests showed both defects; neither was seen in a cluster.

**Symptom.** The spool refused further records after 65,536 responses, however small. A producer of records with old timestamps causes one response per write. After any failed write, the reader copied nothing for the rest of its attempt, even if space returned.
In both cases, the job stops at an expired offset.

**Cause.** Each response had its own entry in the bounded index, and nothing reset `isFull`.

**Fix.** Each entry reserves 1 MiB of the sparse file, and a partition's consecutive responses are appended there while they fit. After a failed write, `BacklogSpooler` tries again every 2 s.

**Tests.** `RecordSpoolTest.readsEachOfManySmallResponses` and `AddedPartitionTest.resumesSpoolingOnceDirectoryIsWritable`. The expected failure `failsToReadExpiredRecordsWithoutSpaceInTemporaryDirectory` shows the stop without space.

**Cost.** While the spool is full, one discarded fetch every 2 s. A file system without sparse files needs up to twice the space, and 1 MiB per partition. Not measured.
