# commands-1: after a log loss, one node of an earlier history replaces the job

**Found by** a model's independent test of the fixes to the operator's tools.

**Symptom.** One storage node ran on data of an earlier history, and the coordinators then lost their logs. The earlier job was restored, and 200 of 800 results appeared twice.

**Cause.** The fix of operations-5 let a leader without a history confirm any node. When the log then adopted the majority's history, it sent that record to the other node too, on the basis of a report that it had not yet masked. The node took the new id for its old data.

**Fix.** Until a leader has named the node's own history, the node answers only the request for the cluster's record. A record of another history confirms nothing, and so is ignored. The leader masks its stored reports again when it adopts a history.

**Test.** `LostJobScenarioTest.restoresNoJobOfEarlierClusterAfterLogLoss`.

**Cost.** None.
