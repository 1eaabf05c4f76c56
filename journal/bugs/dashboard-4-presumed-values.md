# dashboard-4: presumed values are shown as facts

**Found by** a model's independent test of the dashboard.

**Symptom.** For some seconds after a change of leader or the end of a fault, the status shows dead nodes as alive, and wrong causes.

**Cause.** A new leader gives each node a full timeout, and the status has no value for "unknown".

**Fix.**

| Presumed | Now |
|---|---|
| A node is alive until its first timeout under a new leader | `is_alive` needs a report to this leader. Until the report or the timeout, `is_unknown` is true, and the diagnosis is not "Healthy". Commands that must not overlook a worker count an unknown one as alive. |
| "No new input" and a lag of 0 without statistics, or during a connector's outage | "Rate unknown", and no lag |
| A partition holds back the watermark after a storage outage | Only time with checkpoints counts towards the 30 s |
| A restarted worker "is lost" while it waits for the others | It "has restarted" |
| A leader change dates a Kafka outage anew, and any checkpoint ends an incident's gap | The outage is recorded at its start (see status-3), and only new visible output ends a gap |
| The page shows old data undimmed for 9 s, and incidents in the order of recording | It dims after 3 s, and sorts by time |

**Rejected.** Refusing `/status` until the leader knows all nodes: a cluster whose leadership circulates would have no status at all.

**Test.** `LostNodeStatusScenarioTest.showsNodesAsUnknownUntilNewLeaderHasHeardFromThem` and `keepsTimeAndGapOfConnectorOutageAcrossLeaderChange`, and three cases of `WorkerStatusTest`. `MonitoringIT` checks the dimming; the order of incidents has no test.

**Cost.** The status has a new field and a new cause.
