# Changes that the check at start cannot detect

**Found by** a model's review of the documents' caveats. There is no fix, for these reasons.

**A TTL's time function.** It is a lambda, and whether two functions are equal is undecidable. A hash of its bytecode would refuse a recompiled job, and miss a change in any method that it calls.
Comparing the stored expiry with the function's result at each read would detect the change only after the start, and would also fail on a permitted change, such as a re-added time field that reads as 0.
Nothing is misread: each entry has the expiry that its own version computed, and takes the new one when it is next written.

**The first start after a release that recorded less.** The check compares two descriptions. A job of 0.1.0 with a TTL of 1 hour and one with 2 hours store the same catalog, and so do two jobs of 0.2.0 with different date
patterns. Any check must treat both alike, so it either accepts a change or refuses an unchanged job. The first checkpoint stores the full description, which is why the upgrade steps ask for one.

A second review looked for evidence in the entries, whose expiry and value give a TTL. Release 0.1.0 accepted a changed TTL, so a job that ran with 1 hour and then with 2 hours, without a write since, has the entries of one that
still runs with 1 hour. They do not show the last declaration either.

**Expected failures.** `StateCatalogTest.failsToRefuseChangedTimeFunctionOfTtl` and `failsToRefuseChangedTtlInTheFirstStartAfterTheFirstRelease`.
