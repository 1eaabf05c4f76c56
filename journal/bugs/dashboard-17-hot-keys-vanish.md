# dashboard-17: hot keys vanished after a restart

**Found by** a model's independent test of the dashboard of 0.5.0.

**Symptom.** After a restart of their worker, the table said "None" for 1 to 2 s.

**Cause.** New tasks report their keys after a second or two, and the page took no report for no key.

**Fix.** The table says "n/a" while the rates are unknown, and for 4 s after the page sees a new attempt.

**Test.** None in CI. It was checked once in Chromium, with a killed worker of the fraud job.
