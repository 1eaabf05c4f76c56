# An erasure failed when a schedule deleted a savepoint meanwhile

**Found by** `RandomErasureIT`, in its first run. Beside a schedule with `--interval 2s`, six erasures in a row exited with 1 and named a savepoint that no longer existed. An erasure that takes longer than the interval was always at risk.

**Cause.** The command listed the savepoints once per pass, and reported each that it could not open.

**Fix.** It reports only those that are still listed after up to 5 s, or that `--savepoint` names.

**Test.** `ConcurrentErasureIT.eraseKeyDuringDeletion`.

**Cost.** An erasure with an unreachable savepoint takes up to 10 s longer.
