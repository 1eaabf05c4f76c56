# erasures-3: a short leadership hides the losses before it

**Found by** a model's independent test of the fix of [dashboard-9](dashboard-9-loss-of-second-leader.md) (`tests/repro/operator/status_with_five_coordinators.py`, once, on overloaded cores). It is open.

**Symptom.** Three of five coordinators were killed and started again. The first new leader was replaced after 2 s. The status had both elections and the gap of 50 s, but none of the three losses.

**Cause.** A leader records restarts at its first sample, and only those after its predecessor's last checkpoint or incident. A predecessor that ends before that sample has already moved this time.

**Rejected, not built.** Ignoring the predecessor's election does not help if it has completed a checkpoint, as in the test, and would list a loss twice after a stall. The missing fact is which process of each coordinator a leader has last seen; time ran out before that was stored.

**Test.** `LostNodeStatusScenarioTest.failsToListLossesBeforeShortLeadership`. `listsLossOfEachOfTwoLeadersOnceAndAtItsTime` is its control.
