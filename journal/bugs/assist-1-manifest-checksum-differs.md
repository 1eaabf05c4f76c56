# assist-1: an assistant refused the savepoint that was being restored

**Found by** a model's run of `StoredStateIT` on a loaded machine: `savepoint assist` exited with "This machine has another savepoint".

**Cause.** The processes compare checksums of the parsed manifest, which each serializes again. `SourcePosition` has two getters, whose properties Jackson orders as reflection does. Of 14 concurrent JVMs, one had the other order.
That this caused the failed run is inferred, since its files were gone. The same checksum identifies an export of a savepoint, and the progress of a restore.

**Fix.** It is computed with sorted properties. The checksum in the file covers the stored order, and is unchanged.

**Test.** `ManifestChecksumTest`.

**Cost.** A restore that an earlier release has begun starts anew, and its unfinished export of a savepoint needs an empty directory.
