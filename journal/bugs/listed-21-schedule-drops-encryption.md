# One round without the key replaced an encrypted series with plaintext

**Found by** a model's independent test of release 0.4.0 (listed-21).

**Cause.** A base that the command could not decrypt counted as no base, also without any key.

**Fix.** A round without a key fails if the newest intact savepoint of its series is encrypted. Another key still starts a new data key.

**Test.** `SavepointSeriesTest.continuesEncryptedSeriesOnlyWithKey`.

**Cost.** Ending the encryption needs another parent.
