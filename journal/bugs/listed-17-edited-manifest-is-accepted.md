# An encrypted savepoint with an edited manifest was verified and restored

**Found by** a model's review (review-21), and shown by an independent test (listed-17): 12 of 200 keys were missing.

**Cause.** The manifest had only a CRC32C, and a command with a key accepted an unencrypted savepoint.

**Fix.** Version 5 has an HMAC-SHA256 under the data key, which each command with the key checks, erasures included. The data key is wrapped with eight more bytes, so a manifest that claims version 4 and drops its signature is refused too. With a key, `verify`, restores and exports refuse an unencrypted savepoint; erasures still rewrite one.

**Test.** `ManifestEnvelopeTest`.

**Remains.** A manifest of 0.4.0 has no signature, and must still open. Whoever has its wrapped key can forge such a manifest for the runs of later increments, until a new operator's key starts a new data key. Nothing prevents the substitution of another genuine savepoint.

**Cost.** A command for an unencrypted savepoint must omit `--encryption-key`.
