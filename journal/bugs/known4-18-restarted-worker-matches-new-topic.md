# known4-18: a restarted worker is refused after a new topic matches a pattern (open)

**Found by** the model that wrote topic patterns, as a known issue of 0.4.0.

**Steps.** Run a job with `KafkaTopics.findTopics`, create a matching topic, and restart one worker. It is refused until all workers restart. Nothing is lost.

**Cause.** Each process matches the pattern once, and each topic is a source of the graph, so the two workers have different graphs.

**Why it is open.** `defineGraph` runs before a worker registers, so it cannot get the running attempt's topics. No fix was attempted.

**Test.** The expected failure `KafkaTopicsTest.failsToMatchSameTopicsAsRunningWorker` shows the different matches.
