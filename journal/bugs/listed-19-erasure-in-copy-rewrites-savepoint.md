# An erasure in a copy at the original's path rewrote the original's savepoint

**Found by** a model's reading (control-3), and shown by an independent test (listed-19).

**Cause.** A registration identified its cluster directory by the path alone.

**Fix.** It also has the inode and change time of `security/cluster.id`, which no copy can keep.

A registration of 0.4.0 has only the path. It belongs to another cluster if that change time is later than the savepoint's creation.
A restored savepoint of an unknown writer gets the id of the restoring cluster, so that a copy at that path does not take it for its own either.

**Tests.** The three `attributes...WhenCopyTakesItsPath` of `LocalClusterTest`.

**Cost.** After `chmod` or `chown` of that file, or a move to another file system, earlier savepoints need `--savepoint`.
