# erasures-2: a portable schedule lost the fingerprint of a skip

**Found by** a model's independent test of the fix of [erasure-7](erasure-7-backfill-applies-skipped-record.md) (`tests/repro/operator/mirror_drops_skip_of_expired_record.py`, cases `restore` and `rotate,plain`).

**Symptom.** The skipped record had expired in the original. After a restore, or one round without `--portable`, no later savepoint had its fingerprint, and a restore on a mirror dropped the skip.

**Cause.** A round took the fingerprints only from the previous one of the same job instance.

**Fix.** For a skip that the input no longer identifies, a round searches all scheduled savepoints in its parent, newest first. A skip matches by source, input identity, partition, offset and time, so any instance's is valid.

**Test.** `OffsetTranslationTest.translatesSkipOfExpiredRecordWithFingerprintOfEarlierSavepoint`. A later tester saw both of its cases fail with the search limited to the series' previous savepoint, as before the fix.

**Cost.** One more listing per round. While a skip has no fingerprint, each portable round reads all manifests in the parent.
