# `/ready` was 200 on a storage node with an empty directory

Found by a model's independent test of security and monitoring.

**Symptom.** A replaced node that could not reach the coordinators was ready, so automation would have replaced the next disk.

**Cause.** The check required all known jobs to be current, and an empty node knows none.

**Fix.** The node is unready until a leader's directive has named its jobs.

**Test.** `RepairTest.isUnreadyOnEmptyDiskUntilLeaderHasNamedItsShardsAndTheyAreRepaired`. **Cost.** A storage node of a new cluster is ready only once a leader is elected.
