# security-8: "Healthy" while the followers could not reach each other

**Found by** a model's independent test of security and monitoring.

**Symptom.** The status was "Healthy", though the cluster could not replace its leader.

**Cause.** A follower reported only the workers and storage nodes that it hears.

**Fix.** It also names the other follower, whose reports it already received, so the leader shows `LINK_DOWN`.

**Test.** `DiagnosisScenarioTest.namesCutBetweenFollowers`.

**Cost.** None.
