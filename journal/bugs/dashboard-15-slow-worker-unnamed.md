# dashboard-15: a worker that was paused half of the time was named nowhere

**Found by** a model's independent test of the dashboard of 0.5.0.

**Symptom.** With one worker stopped and continued every 150 to 450 ms, the job was "Healthy", and the healthy worker led the busiest tasks.

**Cause.** The leader timed phases from its own trigger, and found a worker slow only below a quarter of the others' speed, or with a phase over 500 ms. The wait for an epoch to close was in no phase.

**Fix.** Each worker reports the mean latency of a record in each phase, weighted by the time for which its epochs were open. The leader ranks workers by the phases that wait for no other worker: with aligned epochs, all totals are about equal. It takes the median of five seconds, so one stall makes no finding. The finding needs twice the median worker's time and 75 ms more, and yields to any other cause of a delay.

**Test.** `DiagnosisScenarioTest.namesWorkerThatIsPausedHalfOfTheTime`, seen failing, and `MonitoringIT` in a browser. On real processes, the paused worker had 137 to 144 ms against 61, so that case only just makes a finding; its name is shown in any case.
