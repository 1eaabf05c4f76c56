# A partial copy of a deleted job stayed on a node

Found by a model's independent test of the operator's tools. A node was killed during a restore, which was then discarded. Its data file kept the copied runs through each erasure.

**Cause.** The recovery knew only the shards with a position or a log record, and a job's deletion frees only the shards that the node knows.

**Fix.** The recovery also lists the shards with unfinished imports. The job's deletion, or a placement without them, then discards those.

**Test.** `RunRepairTest.freesPartialCopyOfJobThatWasDeletedWhileNodeWasDown`. **Cost.** None known.
