# dashboard-10: unknown figures were shown as 0

**Found by** a model's independent test of the dashboard of 0.4.0, in a browser.

**Symptom.** The lag's plot was 0 during a Kafka outage, and the rate was 0 after a change of leader.

**Cause.** The fix of dashboard-4 corrected the lag of the status, but not that of the samples and the metric. A rate had no value for "unknown", and a sum over some workers passed for the job's.

**Fix.** One method computes the figures of the status and of the samples. All are -1 unless each process of the attempt is alive and has reported. A task's lag is -1 while its source is unreachable, and the job's then too.
The rate during a Kafka outage stays 0, which the workers measure.

"n/a" also replaces the read latency of a second without reads, the epochs and lagging shards of a node that does not report, and the under-replicated shards while a storage node is unknown.

**Test.** `LostNodeStatusScenarioTest.showsRateAsUnknownUntilNewLeaderHasStatistics`, `DashboardIT` and `MonitoringIT`, which fails if the page shows an unknown figure as 0.

**Cost.** Readers of `status --json` get -1 where they got 0. Scheduling still uses the statistics of any worker.
