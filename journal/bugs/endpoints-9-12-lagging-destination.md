# endpoints-9 and endpoints-12: a lagging destination delays the others (open)

**Found by** a model's independent test of the connectors of 0.4.0. Nothing is lost or repeated. No fix was attempted.

**endpoints-9.** Beyond 4,096 unpublished epochs, each lengthens the checkpoint interval by a second, far below the documented 64 MiB. The limit protects the storage nodes' heaps, which index each unpublished epoch.
A fix must merge those index entries, or count only epochs with output for the slow destination. `CheckpointTest.failsToKeepIntervalWhileOneDestinationLags` shows it.

**endpoints-12.** A quota fails the attempt, probably by an expired transaction, and the next attempt publishes nothing until its takeover has finished in each destination.
A fix needs a takeover per destination that outlasts checkpoints. `PublisherTest.failsToPublishWhileTakeoverOfOtherDestinationIsSlow` shows that second half.
