# An encrypted savepoint with an edited manifest was verified and restored

**Found by** a model's review (review-21), and shown by an independent test (listed-17): 12 of 200 keys were missing.

**Cause.** The manifest had only a CRC32C, and a command with a key accepted an unencrypted savepoint.

**Fix.** Version 5 has an HMAC-SHA256 under the data key, which each command with the key checks, erasures included. The data key is wrapped with eight more bytes, so a manifest that claims version 4 and drops its signature is refused too. With a key, `verify`, restores and exports refuse an unencrypted savepoint; erasures still rewrite one.

**Test.** `ManifestEnvelopeTest`.

Increments first kept a data key of 0.4.0, so its wrapped key made their edited manifests pass as unsigned ones. They now [get a new one](known4-8-former-key-and-work-directory.md), under which that manifest reads no run; see `refusesIncrementWithWrappedKeyOfBaseFromEarlierRelease`.

**No fix exists for the savepoints of 0.4.0 themselves.** The only bytes that depend on their key are the wrapped key, the runs and the pending erasures, and none of those covers the list of runs, the offsets or the catalog.
So an edited manifest equals one that 0.4.0 could have written, and that must open. Signing it later would sign whatever it has by then. Likewise, a savepoint may be moved, so another genuine one at its address is valid.
Both are assumptions in the guarantees; `failsToRefuseEditedManifestOfEarlierRelease` shows the first.

**Cost.** A command for an unencrypted savepoint must omit `--encryption-key`.
