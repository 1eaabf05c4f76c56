# dashboard-9: the loss of a second leader was no incident

**Found by** a model's independent test of the dashboard of 0.4.0, in a browser.

**Symptom.** Two leaders were killed in turn, and started 15 s later. The second had no incident, so the gap appeared only on the next leader's election, at its end.

**Cause.** Only a leader records losses, and the next one found all coordinators alive.

**Fix.** Each coordinator reports the age of its process. A new leader records the loss of each that has started after its predecessor's last checkpoint or incident, unless that loss is listed.
After such a start, a loss of a coordinator gets the time of that last entry. It looks as soon as it knows a coordinator, instead of after 3 s.

**Wrong guess.** The first version gave that time to each lost coordinator. A leader that was killed during a slow checkpoint was then dated 7 s early, although its successor was elected at once.
`LostNodeStatusScenarioTest.datesLossOfLeaderDuringStallFromElection` covers that.

| Rejected | Reason |
|---|---|
| Each election counts as the loss of the previous leader | A leader also steps down when it loses both followers, or transfers its leadership. |
| Storing each coordinator's process in the log | An entry per job and start, for a display |

**What remains.** If the majority is lost during a stall, the time is early by up to the checkpoint timeout. While a job waits for a worker, nothing is committed. A loss then gets the election's time, and is omitted if the node's last incident is already a loss.
A coordinator that was only paused or cut off while none led has no incident. A storage node's loss in that time has the election's time, or no incident if it has returned.

**Test.** `LostNodeStatusScenarioTest.listsLossOfEachOfTwoLeadersOnceAndAtItsTime`, seen failing. `listsRestartOfCoordinatorOnceWhileNoCheckpointCompletes` guards against a second row.

**Cost.** One more field in protocol 5 and in `status --json`, and two Raft entries per such loss.
