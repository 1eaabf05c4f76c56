# A repair from the peers' logs ignored `storage.repair-rate`

Found by a model's independent test of the state service.

**Symptom.** At a rate of 1 MiB/s, an empty node received 191 MiB within seconds.

**Cause.** Log pages were exempt on purpose, because a copy that is slower than the job never ends.

**Fix.** The rate applies, at both ends, to what a shard had missed when a peer first answered, and to copied outboxes. Later segments replace the live stream and are exempt, so a repair ends at any rate.
The first page is counted by the receiver but does not wait, so that a long repair delays no short one. A shard without a quorum has no limit, as for snapshots.

**Test.** `LogRepairRateTest.limitsRepairToRateAndStillOvertakesFasterJob`. In the original case, 17 MiB arrived in 22 s.

**Cost.** A catch-up takes at least its size divided by the rate, which is 8 s per GiB by default. Both requests have two more fields.
