# A slow key sample gave a topic to one task

**Found by** a model's test of public reports: a new job on 100 partitions whose oldest segments take 100 ms to read.

**Symptom.** Two workers read 18,000 and 0 records, although no partition was added. Nothing was logged.

**Cause.** The sample fetched one partition after another under one deadline of 8 s, and a timeout meant "possibly moved".

**Fix.** `LogScanner` fetches all partitions of a leader in one request, and all leaders at once. Each round has its own deadline, within 30 s in all. The worker logs why a new job
would merge, and the coordinator logs each attempt that merges. A job that [declares its former counts](../planned-additions.md) takes no sample.

A failed sample still means a merge. Failing the worker instead would stop existing jobs, which need no sample, for a quota or one damaged batch.

**What failed.** The first fix still merged. Two workers' requests overfilled the broker's queue of remote reads, which it reports as `UNKNOWN_SERVER_ERROR`. The scanner now retries that, as the
source does. The workers then read 9,033 and 8,967 records, in two runs.

**Tests.** `PartitionAdditionTest.samplesCustomPartitionerInFewRequestsWithoutMerge` and `repeatsSampleAfterUnknownServerError`.
