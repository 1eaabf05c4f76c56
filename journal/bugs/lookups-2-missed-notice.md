# lookups-2: a missed notice fails lookups for a whole outage (gateway-12)

After SIGSTOP of all coordinators and workers under load, lookups failed with "no leading coordinator has confirmed checkpoint 1-1344" until they resumed.
The leader sends the notice before the directives, but on another connection, so only the storage nodes received the commit.

The quorum of [lookups-1](lookups-1-unbounded-staleness.md) shows that the checkpoint is complete, but only the notice has its expiry watermarks.
With those of an earlier notice, a result would contain entries that are expired at the checkpoint that it names, so the first fix kept that error.

**First fix.** Within one attempt the catalog is the same, and a result without an expiring entry depends on no watermark. The gateway accepts such a result of an unannounced checkpoint if two replicas are at that checkpoint, and their staged segments cannot change it.
`LookupScenarioTest.servesCheckpointWhoseNoticeItHasMissed` fails without it.

**Second fix.** The leader also sends each notice to the replicas of shard 0, on the connection of the directive and before it. While no leader answers, a gateway asks them for a later notice of its layout.
That supplies the watermarks, and confirms nothing: each result still needs two final answers. It has no layout, so a storage node cannot give a gateway other addresses.

**Test.** `servesExpiringEntriesOfCheckpointWhoseNoticeItHasMissed` was the expected failure. The finder's script passed once; it needs a race, so that proves little. The first fix's test and `failsWhileItCannotConfirmCheckpointsOfRunningJob` now also drop the relayed notices, so that they keep their subject. The latter also runs with them: a reader that is cut off from the coordinators of a running job still gets an error.

**Cost.** Three more notices per commit, for a job that has had a subscriber under this leader. A gateway without a leader sends 30 small requests per second.

**Limits.** The notices are in memory. Expiring entries still get 503 if no replica of shard 0 has the last one, or if the gateway has never reached that leader.
