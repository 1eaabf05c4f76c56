# A local copy passed for another machine's savepoint in an erasure

**Found by** a model's review of the erasure's code.

**Cause.** The erasure compared only the path, the job instance and the checkpoint. With a copy at the same path, it rewrote the copy and exited with 0, and the listed savepoint kept the keys.

**Fix.** The list also stores the inode number and change time of the savepoint's `.lock`. Machines that share the directory see the same ones, and a copy cannot keep the time. For an entry of another host with other
or unknown ones, the erasure rewrites the local directory, names the entry and exits with 1.

**Rejected.** A random id in the directory is copied with it. The inode number alone can repeat on equal, new file systems. The host name alone refuses each shared volume.

**Test.** `SavepointEraserTest.distinguishesSharedDirectoryOfAnotherHostFromCopy`. No network file system was tried.

**Cost.** A shared savepoint that 0.2.0 wrote, or whose `.lock` has since changed its owner or mode, counts as reached only on the host that listed it.
