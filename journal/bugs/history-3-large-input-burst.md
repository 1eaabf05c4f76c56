# A backlog of large Kafka records exhausted the heap

**Found by** a model's independent test with recorded histories.

**Symptom.** 800 records of 8 MB ended the worker after each restart.

**Cause.** A task checks its byte budgets between polls, and one poll decoded up to 128 records of any size.

**Fix.** A Kafka poll ends after 1 MiB of decoded records.

**Test.** `KafkaSourceTest.endsPollAfterLargeRecord`.

**Cost.** One addition per record; not measured.
