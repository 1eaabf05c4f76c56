# Moved keys overtook an open transaction

**Found by** a model's independent test of the Kafka connector.

**Symptom.** Records behind another producer's open transaction ran after the later records of their keys.

**Cause.** A partition counted as caught up at its last stable offset.

**Fix.** The merge of [the design](eventtime-1-moved-keys.md) waits for the log end offsets.

**Test.** `AddedPartitionTest.waitsForOpenTransactionAndFinishesAfterItsRecords`.

**Cost.** During an alignment, an open transaction delays all partitions.
