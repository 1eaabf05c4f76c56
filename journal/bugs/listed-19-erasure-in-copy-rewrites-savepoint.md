# An erasure in a copy at the original's path rewrote the original's savepoint

**Found by** a model's reading (control-3), and shown by an independent test (listed-19).

**Cause.** A registration identified its cluster directory by the path alone.

**Fix.** It also has the inode and change time of `security/cluster.id`, which no copy can keep.

**Test.** `LocalClusterTest.attributesSavepointToOriginalWhenCopyTakesItsPath`.

**Remains.** A registration of 0.4.0 or earlier has only the path, and is compared by it.

**Cost.** After `chmod` or `chown` of that file, or a move to another file system, earlier savepoints need `--savepoint`.
