# cases-7: a topic pattern matched the job's progress topic

**Found by** a model that tested use cases on 0.4.0 (`pattern_matches_progress_topic.py`). The first start created `payments-progress`, and the second failed to decode it.

**Cause.** `findTopics` omitted only the boundaries' topic.

**Fix.** It also omits the cluster's progress topic and the default one. Output topics, and the progress topics of other `KafkaCluster` objects, are unknown when it is called; the guide says so for the former.

**Test.** `KafkaTopicsTest.readsEachTopicThatMatchesAtFirstCall`.

**Cost.** None.
