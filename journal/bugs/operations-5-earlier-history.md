# operations-5, operations-6: a disk from an earlier history of the cluster

**Found by** a model's independent test of the operator's tools.

**Symptom.** All nodes had started on empty directories, as with unmounted volumes. A storage node that then returned to its earlier data answered reads with the earlier job's state, and 884 of 2,010 results were wrong.
A coordinator that returned to its earlier log deposed the other two.

**Cause.** Job ids, attempts, terms and indexes all start again in a new history. The fix of backup-8 gave each history an id, but only the leader compared it, for its own view of a storage node. Release 0.2.0 failed the job instead, so the wrong results were a regression.

**Fix.** Each directive has the history id. A storage node whose backup has one ignores all requests and repair messages until a directive has confirmed it. A coordinator keeps the id in the name of a file beside its log, and the restart rule does not count the
answer of a peer with another one. Neither votes for the other. A coordinator whose peers agree on another history sets its log aside and copies theirs.

**First attempt.** A coordinator that stood in no election before both peers had answered broke three tests, which need such candidates to show that they lose.
A second version only kept such a coordinator out. The next restart of a peer then stopped all checkpoints, as the script showed.

**Rejected.** Sending such a storage node no directive: one that was meant for the previous process can still arrive.

**Test.** `LostJobScenarioTest.answersNoReadFromEarlierClusterWithSameJobId` and `RatisLogTest.replacesLongerLogOfEarlierHistoryByThatOfPeers`.

**Cost.** A restarted storage node serves its peers only after its first directive.

**Left.** A directory that only an earlier release has written has no history id; see [admin-9](admin-9-released-directory-of-other-history.md).
