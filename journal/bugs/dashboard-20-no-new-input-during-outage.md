# dashboard-20: a stopped Kafka first looked like no new input

**Found by** a model's independent test of the dashboard of 0.5.0.

**Symptom.** One refresh said "Healthy: no new input". The relay's `/` answered with a raw 401.

**Cause.** A worker reports an outage after 2 s, but the rate is 0 after one. The page had only the path `/dashboard`.

**Fix.** The line says "0 records/s" until four samples have had no input. It still starts with "Healthy" until the outage is known. `/` serves the page too.

**Test.** `DiagnosisScenarioTest.reportsEndOfInputOnlyWhenOutageWouldBeKnown`, and `MonitoringIT`.
