# dashboard-16: a Kafka outage was dated to an earlier incident

**Found by** a model's independent test of the dashboard of 0.5.0.

**Symptom.** Kafka paused 20 s after the loss of two storage nodes, but its incident had their time, and looked like the cause.

**Cause.** The outage was dated to the last visible output.

**Fix.** It begins no earlier than 2.5 s before the last sample in which a worker reported none.

**Test.** `LostNodeStatusScenarioTest.datesConnectorOutageAfterEarlierLossOfStorage`.
