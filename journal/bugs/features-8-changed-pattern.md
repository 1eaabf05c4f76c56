# features-8: a changed pattern emitted matches that fit neither version

**Found by** a model's independent test. After an upgrade added a first step, 10 of 10 keys without that record matched.

**Cause.** A stored partial match continued by its length alone.

**Fix.** It continues only if its records satisfy the present steps. The state also lists the exclusions that were tested, so a match ends if an exclusion was added among its records. A size of 0 marks that list, so values of 0.4.0 stay readable.

Refusing a changed pattern is impossible, since predicates have no identity.

**A changed exclusion** needs the records between two steps, so the pattern now stores each one that passes an exclusion. A pattern with an exclusion no longer filters its input, because a later version may forbid any record.
The state has a random id of the function's instance. Another instance tests the stored records once, before the key's next record.

Rejected without building them:

- Ending all partial matches with an exclusion when the job's code changes. Each unrelated upgrade would lose valid matches.
- Testing a match when it completes. An invalid one could meanwhile replace a valid one of the same length, and a hot key would wait for a scan per match.

**Left.** Release 0.4.0 stored no such records. A version without any exclusion still filters its input, so those records are unknown if a later one restores an exclusion within the pattern's duration. `upgrades.md` has both.

**Tests.** `TemporalOperatorTest`: `continuesOnlyPartialMatchesThatFitChangedPattern`, `discardsPartialMatchThatAddedExclusionHasNotTested`, `testsEarlierRecordsAgainstChangedExclusion` and `testsLongSequenceAgainstChangedExclusion`.

**Cost.** Each record tests its key's stored records again. A key has about 5 to 15 more bytes, and one per stored record.
A pattern with an exclusion exchanges and orders all records, and counts the late ones among them. It stores those that pass an exclusion, and scans them once per key and restart.
On 1,000,000 records, of which 17% fit a predicate, such a pattern took 40 s, and 12 s on 0.4.0, with equal output: one run each, on a shared machine. That includes the cost of core-2.

**Is that work needless?** No part that mattered was. `keylane run` processed 1,000,000 records of 2,000 keys on three shared cores, with equal output from each variant with the exclusion:

| Job | CPU seconds of each run |
|---|---|
| The pattern with its exclusion, on 0.4.0 | 14 |
| Without the exclusion, so only 15% of the records are ordered | 16, 18 |
| Only the ordering of all records | 22, 30 |
| With the exclusion | 33, 43, 58 |
| The same, without writing matches that a record has left unchanged | 32, 37 |

The rest comes from ordering all records, and from storing and expiring those that pass an exclusion. A changed exclusion needs both. The one avoidable write gained less than the runs varied, so it stays.
