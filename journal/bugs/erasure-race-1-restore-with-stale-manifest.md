# A restore from object storage brought back a key that `--no-wait` had erased

**Found by** reading the code for a test of concurrent erasures and savepoints. No release had it.

**Cause.** A restore read the manifest, and only later began its import at the coordinators. An erasure in between found no unfinished import, added the key's hash to the
manifest and exited with 0. A bucket has no lock, and a deferred erasure deletes no object, so nothing stopped the restore.

**Fix.** The restore reads the manifest again after its load, and deletes the keys that it lists then. The erasure writes the manifest before it looks for an import, and the restore
begins its import before that read, so one of them sees the other. If the runs have changed, the restore fails and must be repeated.

**Related.** An erasure beside a running `savepoint create` exited with 1, and that savepoint kept the key until the erasure was repeated:

- In a bucket, it did not wait. It now waits while the savepoint is incomplete and the job has a pin.
- In a directory, it waited for the lock, but then compared the manifest with the checkpoint that was listed before. It now reads the list again.

A savepoint was also listed before its pin, so that no erasure could fall between the pin and the listing. That entry was omitted if another machine had the same path, and a failed
command removed it for a concurrent one. The writer now lists the savepoint after its pin, then looks for new erasures, and pins again if it finds one.

**Test.** `ConcurrentErasureIT` erases a key during an upload, between a pin and its listing, and at the start of a restore. Its first version failed for the restore and for both waits, before their fixes.
