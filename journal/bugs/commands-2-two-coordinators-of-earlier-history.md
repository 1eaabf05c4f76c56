# commands-2: two coordinators of an earlier history replace the current log

**Found by** a model's independent test of the fixes to the operator's tools.

**Symptom.** Two coordinators started on logs of an earlier history, and the third restarted and set its log aside. No result was wrong. The status advised emptying the storage nodes first. After the coordinators were emptied instead, the job was restored, but waited until its worker restarted.

**Cause.** The coordinators chose a history by their own majority. The earlier leader's directives ended the worker's attempt, which the restored job continues.
With an equal attempt number, such a directive also made the worker publish output that no checkpoint covered; the test of the fix showed that.

**Fix.** The storage nodes decide: a coordinator sets its log aside only if a peer has the history of most of them, for five election timeouts. So the two earlier logs are replaced, and the job resumes by itself.
The restart rule keeps each peer's last answer, and asks both again while the three logs have several histories. Before, a peer that had answered without a history was never asked again, and an empty coordinator kept the higher term of another history as its minimum.

A worker's directive names the history and the job instance. If both differ from the worker's, a running attempt ignores it, and a worker without one forgets the other history's attempt number. An assignment is always followed, since a leader sends one only after storage nodes of its history have reported.

**Rejected.** Comparing only the history: a job that is restored without the cluster's record continues its attempt in a new one.

**Tests.** `RatisLogTest.replacesLongerLogOfEarlierHistoryByThatOfPeers`, `RestartGuardTest`, `LostJobScenarioTest.resumesWorkerAfterDirectiveOfEarlierCluster` and `publishesNothingForCheckpointOfEarlierCluster`.

**Cost.** A coordinator with an earlier log joins only once two storage nodes run, and at least 2 s later. Each worker directive has about 48 more bytes.
