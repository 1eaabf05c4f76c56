# imports-3: an erasure in a copied cluster still rewrote the original's savepoint

**Found by** a model's review of the fix of [control-3](control-3-copy-changes-original.md).

**Symptom.** The savepoint lost the key if `state erase` ran with `--config` and a node's settings of the copy, or after the copy had restored that savepoint.

**Cause.** Only `--dir` looked for originals. A restore listed the savepoint again with the copy's security directory, as if the copy had written it.

**Fix.** With `--config`, the parent of the security directory is the local cluster, if it has a `cluster.json`.
A restore keeps the security directory of the listed writer. Without one it stores none, since the original may have written the savepoint after the copy was made.

**Limit.** The coordinators do not report their directory. A configuration that names the original's security directory therefore counts as the original's, whichever of the two answers at its addresses.

**Test.** `StoredStateIT.keepsSavepointOfOriginalDuringErasureInCopy`.

**Cost.** While its original exists, a copy also needs `--savepoint` for a restored savepoint of an unrelated cluster. A restore takes one more request.
