# A restore that failed in its last step blocked the old job permanently

**Found by** a model's independent test of the Kafka and file connectors.

**Symptom.** The restore was discarded, but each attempt of the old job failed because "a job that was restored from a savepoint has continued" its stream.

**Cause.** A restore marks the old job's streams before its own job can start. Later restores ignored the markers of a discarded one, but workers did not.

**Fix.** Assignments name the cluster's discarded imports. A takeover replaces such a marker with the progress at its savepoint, after the usual checks. A restore into [another cluster](spool-2-discard-in-other-cluster.md) is not covered.

**Tests.** In `PublisherTest`, `continuesRetiredStreamsOnlyAfterRestoreWasDiscarded` and `startsAfterRestoreOfItsFirstSavepointWasDiscarded`. `StoredStateTest` checks the assignment.

**Cost.** Up to 64 instance ids in each assignment, and one transaction for each marked stream.
