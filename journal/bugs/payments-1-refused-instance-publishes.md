# payments-1: an instance that was refused for another's claim still published

**Found by** a model's independent test of the fraud job of 0.4.0. After a recreation of the output topics, 27 of 50 payments had two scores.

**Cause.** Only the worker of stream 0 claimed. No checkpoint completes before that, but the other workers' takeovers publish stored output without one.

**Fix.** Each worker claims before any of its takeovers starts. Workers of one instance accept each other's claims. All check stream 0 for a retirement, since a new stream has no marker.

**Rejected.** Waiting for the first worker: it needs a message through the coordinators, and a round trip in each recovery.

**Test.** `PublisherTest.republishesNoStreamToTargetOfOtherInstance`.

**Cost.** Each worker process reads the progress partition once, up to its instance's claims. The workers of a new instance may each append a void claim per topic.
`Destination.claimTargets` of a user's connector is now called by all workers at once.
