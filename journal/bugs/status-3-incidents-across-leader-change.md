# status-3, status-4: a change of leader moves or hides incidents

**Found by** a model's independent test of the fixes to the status.

**Symptom.** A Kafka outage was dated after an election that came 20 s into it, with a gap of under 2 s. A storage node's second loss was never listed if the leader died with it, and the leader's own loss was dated 8 s late.

**Cause.** The outage was only in the leader's memory. The first fix, for dashboard-4, derived its start from the output's age, which stays near 0 while empty checkpoints complete. Returns of storage nodes and coordinators were not stored, so a new leader took any
earlier loss for the present one.

**Fix.** An outage is stored at its start, and joins the list at its end. `RecordReturn` stores a return. A loss that a new leader finds gets the time and the gap of its election.

**Test.** `LostNodeStatusScenarioTest.keepsTimeOfOutageWithoutPendingOutputAcrossLeaderChange` and `listsSecondLossOfStorageNodeThatFailsWithLeader`.

**Cost.** A new kind of Raft entry.
