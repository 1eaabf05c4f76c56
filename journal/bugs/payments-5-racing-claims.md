# payments-5: two racing instances each won some topics, and both were refused

**Found by** a model's independent test of the fraud job of 0.4.0.

**Cause.** An instance appended its claims of all topics before it read whether the first was valid, and each topic was decided by itself.

**Fix.** Claims are taken like locks: one at a time, each read back, in the order of cluster and topic ids. If A is refused at a topic of B, that topic follows all of A's, so B cannot be refused at one of A's.
Imports and restores use the same order.

**Rejected.** One record for all topics: it cannot span clusters, and other jobs that share the progress topic and still run 0.4.0 would fail on its version.

**Limits.** The loser keeps its claims of topics that the winner does not write. Instances that 0.4.0 left blocking each other stay so; neither has published, so the `--repeat-output` that their error names repeats nothing.

**Tests.** `ClaimTest.givesAllTopicsToWinnerOfRace`, `PublisherTest.claimsNoLaterDestinationAfterItHasLostOne`.

**Cost.** One lookup and fetch per topic at an instance's first start.
