# A divergent replica answered again after a restart

Found by a model's independent test of durability.

**Symptom.** The scrub took a replica out of service, the node restarted before the repair, and the job read the wrong values again.

**Cause.** Only memory recorded the scrub's result.

**Fix.** The manifest marks the shard until it is replaced. The mark is committed directly after the notice, so only a crash within that commit loses it.
Checksum and read errors are not recorded: they cannot give a wrong answer, and a restart is the way out if they were transient.

**Tests.** `ScrubTest.keepsDivergentReplicaOutOfServiceAfterRestart`, `StateStoreContract.keepsDivergentShardDamagedUntilItIsDeleted`. **Cost.** One commit per divergent shard. Manifest version 5.

**The finder's script.** It flips bits in memtables, which the fix of disks-1 detects at the flush, so it now ends as incomplete. Its replacement kills the node, flips the bit in its log, recomputes the checksums and lets it replay them.
Once the scrub has reported the shards, it restores the log. The trigger and the check are unchanged. It fails on 0.2.0 and without this fix, and a model that wrote neither judged it as strict.

**The replacement as a test.** That script was never committed, and is lost. `DivergentRestartTest` has its steps on simulated nodes with the production store, which the
two tests above never combined with the scrub. It first requires a wrong read from each of six shards, so it cannot pass without its fault. Without the call of
`markDivergent` in `DigestServer`, three shards answer wrongly after the restart.
