# An interrupted erasure left a decrypted shard in the temporary directory

**Found by** a model's reading of the manual (known4-8), and shown by an independent test (erasure-10).

**Cause.** The temporary store was an ordinary directory, which only its command or a later one deleted.

**Fix.** `UnlinkedStoreDisk` unlinks its file before the first write, so SIGKILL leaves nothing either. Exports of savepoints and conversions use it too. The stores that 0.4.0 has left are still deleted.

**Test.** `TemporaryStoreTest.keepsEntriesInNoFileThatOutlivesItsProcess`.

**Remains of known4-8.** An import's work directory is unencrypted, and an increment keeps its base's data key.

**Cost.** Its reads and writes are serialized, and never synced; that was not timed. The freed blocks are not overwritten.
