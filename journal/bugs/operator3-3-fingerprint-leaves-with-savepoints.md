# operator3-3: a skip's fingerprint ended with the savepoints that had it

**Found by** a model's independent test of the fix of [erasures-2](erasures-2-schedule-loses-fingerprint-of-skip.md) (`tests/repro/operator/mirror_drops_skip_of_expired_record.py`, cases `prune` and `restore,move`).

**Symptom.** A portable savepoint had the fingerprint, and the record then expired. After `--keep` rounds without `--portable`, or a restore and a schedule in another parent, a restore on a mirror named the skip and dropped it.

**Cause.** Only savepoints keep a fingerprint, and a round searches only its parent.

**Fix.** That of [erasure-7](erasure-7-backfill-applies-skipped-record.md) (`786ea7cf`): the job keeps an offset that follows the record, and suspends a backfill from an earlier one.

**Tests.** Both cases dropped the skip before that fix, and keep the offset with it. They run no backfill; the tests of erasure-7 do.

**Cost.** In these cases, a backfill from the mirror must start after the record.
