# dashboard-3: dead workers kept their last rates

**Found by** a model's independent test of the dashboard.

**Symptom.** 45 s after all workers were killed, the busiest tasks showed 1,040 records/s.

**Cause.** Load reports never expired.

**Fix.** Only the tasks of live workers are listed. Not checked in a browser.

**Test.** `LostNodeStatusScenarioTest.showsNoRatesOfDeadWorkers`.
