# features-8: a changed pattern emitted matches that fit neither version

**Found by** a model's independent test. After an upgrade added a first step, 10 of 10 keys without that record matched.

**Cause.** A stored partial match continued by its length alone.

**Fix.** It continues only if its records satisfy the present steps. The state also lists the exclusions that were tested, so a match ends if an exclusion was added among its records. A size of 0 marks that list, so values of 0.4.0 stay readable.

Refusing a changed pattern is impossible, since predicates have no identity.

**Left.** Records between two steps are not stored, so they cannot be tested against a changed exclusion. `upgrades.md` says so, and `TemporalOperatorTest.failsToDiscardPartialMatchThatChangedExclusionForbids` shows it.

**Tests.** `TemporalOperatorTest.continuesOnlyPartialMatchesThatFitChangedPattern` and `discardsPartialMatchThatAddedExclusionHasNotTested`.

**Cost.** Each record tests its key's stored records again. Two more bytes per key, and one per exclusion.
