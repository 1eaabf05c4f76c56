# dashboard-2: a killed leader was never an incident

**Found by** a model's independent test of the dashboard.

**Symptom.** The list named only the new leader.

**Cause.** A leader recorded only the loss of nodes that it had first seen as available.

**Fix.** A node that is unavailable at a leader's first look is an incident, unless its last incident is already its loss. A storage node that was lost, returned and is lost again across a leader change is still missed. Not checked in a browser.

**Test.** `LostNodeStatusScenarioTest.listsKilledLeaderAsIncident`.
