# known4-18: a restarted worker was refused after a new topic matched a pattern

**Found by** the model that wrote topic patterns, as a known issue of 0.4.0.

**Steps.** Run a job with `KafkaTopics.findTopics`, create a matching topic, and restart one worker. It was refused until all workers restarted. Nothing was lost.

**Cause.** Each process matches the pattern once, and each topic is a source of the graph, so the two workers had different graphs.

**Fix.** A refusal for another version names that version's sources. A worker that has further ones builds its graphs again with `JobGraph.isSourcePostponed`, which `readTopics` obeys, and registers once more.
The same applies if a crashed job's exchange log or deferred output needs the former version. The fingerprint still decides, so any other difference is refused.

**Rejected.** Asking the coordinators before the first registration: only a later report of a running worker proves that this is no restart of all workers, which must read the new topic.

**Tests.** `KafkaTopicsTest.omitsTopicThatRunningWorkersLack`, the required sources in `MembershipTest`, and `tests/repro/inputs/worker_restart_after_changed_topics.py` on real processes. The refusals for the exchange log and deferred output were not run.

**Cost.** Such a worker opens its connectors and loads its broadcast states twice. Restarting the workers one by one never reads the new topic; each logs a warning.
