# clients3-5: a pattern claimed the deleted topic of another

**Found by** a model that read the fix of [clients2-4](clients2-3-4-replay-after-changed-topics.md), which missed this case. Another ran it.

**Steps.** `tests/repro/inputs/nested_pattern_names.py`: an elastic job has the patterns `orders` and `orders.eu`, and a topic of the second is deleted. `savepoint create` was refused, because its graph differed from the last workers'.

**Cause.** The first pattern took `orders.eu.TOPIC` for its own topic `eu.TOPIC`.

**Fix.** `JobGraph.listMissingSources` takes the prefix, and gives a source to the longest one that the job uses.

**Tests.** The script and `KafkaTopicsTest.addsDeletedTopicToPatternWithLongestName` failed without the fix.

**Limit.** No checkpoint names a source's pattern. If `orders` really had the topic `eu.TOPIC`, the command is refused until that topic is created again, which may be empty.
