# Concurrent erasures destroyed a savepoint

**Found by** a model's independent test of the data tools. After three simultaneous `state erase` commands, a savepoint's manifest named a deleted run file.

**Cause.** The coordinator serializes only the edit of the job. Each command then read the savepoint's manifest, used the same `erasure/` directory, wrote its own manifest,
and deleted all run files that this one lacked. Another interleaving would have lost one command's erasure after exit code 0.

**Fix.** `SavepointLock` is a lock on the file `.lock` in the savepoint. An erasure holds it exclusively from before it reads the manifest until the old files are deleted. So
do `savepoint create`, and whichever command completes the interrupted erasure of a savepoint of 0.1.0. `verify` and `restore` share it.

A reader does not create the file, since a restore must not write to the savepoint. In a savepoint of an earlier release that no erasure has touched, an erasure can
therefore still overtake a reader, which then fails on a missing file. Locking the manifest instead was rejected: it is replaced by a rename, and closing any descriptor
of a file releases the process's lock.

**Test.** `SavepointEraserTest`. **Cost.** An erasure waits for a running `verify` or `restore` of the savepoint. Writing a savepoint needs a file system with locks.
