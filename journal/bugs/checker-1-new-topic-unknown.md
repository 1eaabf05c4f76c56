# checker-1: the checker failed on a topic that it had just created

**Found by** a CI run at a load average of 300. `DistributedRunTest` failed once with `UnknownTopicOrPartitionException`.

**Cause.** `TopicAdmin` repeated only the description of a new topic. The following request for its offsets has a metadata lookup of its own, which did not know the topic yet.

**Fix.** Both requests are repeated for up to 5 s. No test forces the race.
