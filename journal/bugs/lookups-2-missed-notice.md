# lookups-2: a missed notice fails lookups for a whole outage (gateway-12, partly fixed)

After SIGSTOP of all coordinators and workers under load, lookups failed with "no leading coordinator has confirmed checkpoint 1-1344" until they resumed.
The leader sends the notice before the directives, but on another connection, so only the storage nodes received the commit.

The quorum of [lookups-1](lookups-1-unbounded-staleness.md) shows that the checkpoint is complete, but only the notice has its expiry watermarks.
With those of an earlier notice, a result would contain entries that are expired at the checkpoint that it names, so the error stays.
A fix could send the notice to the storage nodes too, which would pass it to gateways.

**Fix.** Within one attempt the catalog is the same, and a result without an expiring entry depends on no watermark. The gateway accepts such a result of an unannounced checkpoint if two replicas are at that checkpoint, and their staged segments cannot change it.
`LookupScenarioTest.servesCheckpointWhoseNoticeItHasMissed` fails without it. Keys with an expiring entry still get 503, as its expected failure beside that test shows.
