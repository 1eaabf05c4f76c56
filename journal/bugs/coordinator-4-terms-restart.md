# coordinator-4: nodes ignored the leader of a restored log

**Found by** a model's independent test of the coordinators.

**Symptom.** After all logs were lost, running nodes accepted no pin and kept their sources paused, while the status was "Healthy".

**Cause.** Nodes order directives by Raft term, and an empty log starts at term 1.

**Fix.** A node answers an outdated directive with a `DirectiveRejection` that has its term. The leader commits an offset that puts its directives above that term.
A deposed leader gets such answers too, but cannot commit. Accepting a lower term after a silence was rejected: a deposed leader that resumes could then release pins or end a stop.

**Test.** `LostJobScenarioTest.ordersDirectivesAfterThoseOfLostTerms`. The simulated log now starts at term 1 again when it loses all entries.

**Cost.** One commit after such a loss.
