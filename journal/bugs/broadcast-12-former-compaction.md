# broadcast-12 (review-9): a compacted version read as absent

**Found by** a model's review; a tester confirmed it (`compacted_version_reads_as_absent.py`). A topic was compacted without a lag, and then got the guide's settings. A read of the removed version gave no value.

**Cause.** The present lag stood for the whole history, and a gap could not be told from a transaction marker.

**Fix.** The Kafka reader sees markers and aborted batches, so it reports real removals, with the time of the next batch. If that is within the lag, or the topic is not compacted now, the settings do not describe the history. Reads are then refused up to the newest first record of a key behind a gap (`HistoryAudit`).

Rejected: doing so after any gap would refuse each replay across a new key.

What remains: if an old record follows the gap and the successor is recent, the log equals a correctly compacted one. `guarantees.md` has the assumption, and `refusesRemovedVersionBeforeOldRecord` is its expected failure.

**Tests.** `BroadcastScenarioTest.refusesVersionThatFormerSettingsHaveRemoved`; `CompactedTopicTest`, with the real cleaner.

**Cost.** On such a topic, a replay across a new key is refused; with `retention.ms=-1`, for good. A broker that keeps no batch at the end of a cleaned range can make a correct topic look like one.
