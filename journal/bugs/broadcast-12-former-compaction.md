# broadcast-12 (review-9): a compacted version read as absent

**Found by** a model's review; a tester confirmed it (`compacted_version_reads_as_absent.py`). A topic was compacted without a lag, and then got the guide's settings. A read of the removed version gave no value.

**Cause.** The present lag stood for the whole history, and a gap could not be told from a transaction marker.

**Fix.** The Kafka reader sees markers and aborted batches, so it reports real removals, with the time of the next batch. If that is within the lag, or the topic is not compacted now, the settings do not describe the history. Reads are then refused before that time, and before a key's first record behind a gap (`HistoryAudit`, narrowed in rules-1).

Rejected: doing so after any gap would refuse each replay across a new key.

**No fix exists for the rest,** so `guarantees.md` has it as an assumption. The topic has a lag of a week, and this log: a gap at offset 0, `a` from a month ago, and `b` from a minute ago.

1. Offset 0 was an older `a`, and `b` is a new key. Two minutes ago, `b` was absent.
2. Offset 0 was an older `b`, which a lag of 0 has just removed. Two minutes ago, `b` had that value.

Kafka's protocol shows neither a topic's former settings nor the offset that its cleaner has reached, so a starting worker has equal input in both. A refusal in the first history stops a job on an ordinary blocklist whenever it replays a payment from before its card's block.
So the worker must answer "absent" in both. Facts that the job stores cannot separate them either: it may be new, or stopped while the lag was lowered and raised.

Considered, and not built: the refusal of rules-1 after every gap. It spares topics with a rewritten key within the lag, but the first history has none.

The expected failure `refusesRemovedVersionBeforeOldRecord` is replaced by `readsBeforeNewKeyOfCorrectlyCompactedLog`, which requires the answer in the first history.

**Tests.** `BroadcastScenarioTest.refusesVersionThatFormerSettingsHaveRemoved`; `CompactedTopicTest`, with the real cleaner.

**Cost.** On such a topic, a replay can be refused for a new key (rules-1). A broker that keeps no batch at the end of a cleaned range can make a correct topic look like one.

A second model checked the argument, and found no gap. The assumption now also names the interrupted round of rules-1, whose log equals that of a raised lag.
