# After a day of markers, adding a worker stopped all output

**Found by** a model's independent test of the Kafka connector. With the 43 million markers that 50 workers leave in a day, the worker with a new stream filled its heap, and so did each successor.

**Cause.** Compaction kept each marker for Kafka's default `delete.retention.ms` of one day. A stream without a record reads the whole topic, and the search kept an object per marker.

**Fix.** The progress topic gets `delete.retention.ms=60000`, also an existing one that inherits the setting. No reader depends on the longer time, because Kafka keeps a marker while its
record exists. The search keeps one marker per producer id. Each takeover also [renews](kafka-10-former-output-topic.md) the record of a stream without a worker.

Skipping the search for a stream that the assignment shows to be new was rejected: its record is the evidence that [the state is older than the output](formats-2-older-state-than-output.md).

**Test.** `KafkaSinkTest.shortensMarkerRetentionUnlessProgressTopicHasItsOwn`. The memory of the search has no test of its own, since that needs millions of markers. In one run with the 43 million markers
that 0.2.0 can have left, adding a worker interrupted output for 8.2 s; with the 30,000 of the new retention, for 1.2 s.

**Cost.** Changing an existing topic needs AlterConfigs. Without it a worker logs a warning, and a new stream's search takes time in proportion to the markers, as it does until those of 0.2.0 have expired.
