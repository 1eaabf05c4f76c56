# One storage node without S3 failed each savepoint and restore

**Found by** a model's independent test of release 0.4.0 (savepoints-10).

**Cause.** The first node's failure ended the command.

**Fix.** A savepoint asks the next replica, and asks a failed node last from then on. A restore offers that node no more shards, so it repairs them from its peers. Both fail, with the nodes' messages, only if no replica of a shard succeeds.

**Test.** `RestoreSchedulerTest.failsOnlyWhenNoReplicaCanReadObjectStorage`, `ObjectStorageIT.savesAndRestoresWhileOneNodeIsDeniedAccess`.

**Wrong test.** The second first gave the node a wrong `AWS_SECRET_ACCESS_KEY`, which its `s3.credentials-file` overrides, so it passed without the fix. It now replaces that file, and fails when either half of the fix is reverted.

**Cost.** A failure on all nodes is reported after three attempts instead of one.
