# One large erasure made every listed savepoint unreadable

**Found by** a model's independent test of release 0.4.0 (erasure-1). After an erasure of 200,000 cards with three maps, each command failed with "String value length exceeds the maximum allowed".

**Cause.** The pending erasures are one Base64 string, and the manifest was read with Jackson's default limit of 20 million characters. Nothing read a manifest back before it replaced another.

**Fix.** `ManifestEnvelope` reads strings of any length, so the affected savepoints open again unchanged. It parses each manifest before that is written, and `PendingErasures` decodes its list. A limit or a full heap now fails the erasure before its commit.

**Test.** `SavepointEraserTest.opensSavepointWhosePendingErasuresExceedDefaultStringLimit`.

**Not chosen.** A separate file for the hashes would bound the manifest. A restore holds all hashes in its heap anyway, and the large manifests of 0.4.0 need the unlimited reader in any case.

**Cost.** Each commit parses its manifest once more.
