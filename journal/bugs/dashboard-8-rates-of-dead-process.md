# dashboard-8: a restarted worker showed the rates of its dead process

**Found by** a model's independent test of the dashboard of 0.4.0, in a browser.

**Symptom.** After all workers were killed and one was started, its former tasks had their last rates.

**Cause.** Reports were kept by the worker's name, and the fix of dashboard-3 only asked whether that name was alive.

**Fix.** Tasks, keys and rates come only from the live processes of the current attempt. Load reports expire after 3 s, as statistics do, since a process that has ended its tasks sends none.

**Test.** `DashboardIT` and `LostNodeStatusScenarioTest.showsNoRatesOfDeadProcessForItsSuccessor`, both seen failing.

**Cost.** None.
