# listed-9 (spool-2) and listed-10 (review-14): a failed and discarded restore blocked the original job

**Found by** a model's test of the known issues of 0.4.0. A restore into another cluster failed at the second of two directories, and advised `state discard-import`. After that, the original job could never start.

**Cause.** A restore stores its markers in one destination after another, and only its own cluster knew that a discard had made them void.

**Fix.** After the coordinators have committed the discard, the command stores a record of it in each destination (`DiscardedImports`). Workers and later restores look for that record when they meet a marker or a conflicting claim.
The advice to discard is therefore right at each point of a failure. Repeating the command records earlier discards too, also those of 0.4.0 that the cluster still lists.
An instance with progress in the destination gets no record, because an older copy of its cluster could discard an import that has since run.

| Rejected | Fault |
|---|---|
| Testing all destinations before the first marker | A kill or a fault between two markers still blocks the job. |
| Restoring the replaced progress | The discarding command knows neither the predecessor nor that progress. |

**First attempt.** It asked the coordinators for the discarded ids under the job's name, which a new cluster no longer knows after the discard. The unit tests passed, and the script failed.

**Limit.** Without the job's classes or destinations, the command still discards, and says that it must be repeated.

**Tests.** `PublisherTest.continuesAfterOtherClusterHasRecordedDiscardOfItsRestore`, `ImportGuardTest.ignoresClaimOfDiscardedImportUnlessItHasRun`, and `FailedRestoreIT`, formerly an expected failure.

**Cost.** `state discard-import` contacts the destinations, and leaves one record in each.
