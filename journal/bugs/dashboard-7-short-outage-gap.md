# dashboard-7: the gap of a Kafka outage was too short

**Found by** a model's independent test of the dashboard of 0.4.0, in a browser.

**Symptom.** A pause of the broker for 23 s, with a killed worker, had a gap of 14.4 s.

**Cause.** The outage's end was the trigger time of the newest visible checkpoint. Checkpoints continue during an outage, so the first output after it belongs to one from its middle.

**Fix.** The outage ends at the first sample that has new visible output, and in which a worker with tasks reaches its connectors. A worker that has just started no longer ends it by not having noticed it yet.

**Failed attempt.** Two scenarios of the simulation did not show the bug. Its destination either fails, which restarts the job, or publishes its backlog within one sample.

**Test.** `DashboardIT` got 13.2 s without the fix.

**Cost.** The gap is too long by up to one sample, and the time in which a worker notices the return. Without pending output, an outage still starts when the workers notice it, after 2 s.
