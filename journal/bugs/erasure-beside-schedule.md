# An erasure failed when a schedule deleted a savepoint meanwhile

**Found by** `RandomErasureIT`, in its first run. Beside a schedule with `--interval 2s`, six erasures in a row exited with 1 and named a savepoint that no longer existed. An erasure that takes longer than the interval was always at risk.

**Cause.** The command listed the savepoints once per pass, and reported each that it could not open.

**Fix.** It reports only those that are still listed after up to 5 s, or that `--savepoint` names.

**Test.** `ConcurrentErasureIT.eraseKeyDuringDeletion`.

**Cost.** An erasure with an unreachable savepoint takes up to 10 s longer.

**Other runs.** With this fix, seeds 1 to 6 passed, two of them with two rounds. A build without the fixes of adoption-4 and erasure-6 failed: its export had an erased card.
One run failed because the test searched for whole keys, whose prefixes the store omits; it now searches for their suffixes.
