# Input behind an open transaction was reported as no input

**Found by** a model's independent test of security and monitoring.

**Symptom.** 150,000 records waited, with a lag of 0 and "Healthy: no new input".

**Cause.** The lag was measured to the last stable offset.

**Fix.** It is measured to the high watermark. The `BACKLOG` finding suggests an open transaction if no record arrives. A lag of up to 1,000 is no finding, but is shown instead of "no new input".

**Test.** `KafkaSourceTest.hasUnreadInputOnceTransactionOpensInSilentPartition`, `DiagnosisTest.reportsUnreadInputThatSourceDoesNotDeliver`.

**Cost.** The lag includes the records of transactions in progress.
