# recovery-7: the claim of a discarded import refused a new job, and hid the exported one

**Found by** a model's test of the operator's tools (`discarded_import_refuses_new_job.py`). An import was killed after its claim, and discarded. A new job of another cluster was then refused for that claim. 0.4.0 records no discards, so by its code it has the bug too.

**Cause.** Three places evaluate claims, and only `ClaimGuard` looked for the discards that the fix of listed-9 records.
The third, read in the code and shown in a unit test, is worse. Behind such a claim, `ImportGuard` did not see the exported job as the last claimant. An import with `--replace` then neither checked that job's later output nor blocked it.

**Fix.** All three use `ClaimPolicy.lookUpDiscards`.

**Tests.** `PublisherTest.ignoresOnlyClaimOfImportThatOtherClusterHasDiscarded` and `ImportGuardTest.findsLaterOutputOfExportedJobBehindClaimOfDiscardedImport`.

**Cost.** One more read of the destination per conflicting claim.
