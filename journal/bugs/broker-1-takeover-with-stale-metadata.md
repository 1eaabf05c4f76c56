# A takeover with stale metadata lost the transaction of a recreated topic

**Found by** a model's independent test of the Kafka and file connectors.

**Symptom.** A periodic metadata request was delayed by 0.9 s while the output topic was recreated. The open transaction's results were committed in neither topic.

**Cause.** The takeover's view still had the old id. Its lookups name the topic, so they found the commit marker in the successor. Only a failed audit checked the ids.

**Fix.** The leaders confirm the ids after all lookups, and before the takeover stores anything. A mismatch ends the attempt, and the next one [repeats the transaction](backlog-2-open-transaction-in-deleted-topic.md).

**Test.** `RecreatedOutputTest.endsTakeoverIfTopicIsRecreatedDuringItsLookup`.

**Cost.** One metadata request per topic and leader in each takeover; not measured.
