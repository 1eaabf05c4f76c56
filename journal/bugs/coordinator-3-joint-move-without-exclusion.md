# coordinator-3: a worker that could not reach two added storage nodes stalled the job

**Found by** a model's independent test of the coordinators.

**Symptom.** The job was `STALLED` for the whole partition. The worker kept its tasks, and the move neither ended nor was cancelled.

**Cause.** The check for exclusion looked only at the old replica set, but a joint move needs a quorum in the new one too.

**Fix.** It checks both sets. If no worker reaches a learner, no exclusion helps, so its moves go back to their first step until one does.
Counting that node as unavailable was rejected: the planner would then also finish moves away from it before their learners have caught up.

**Tests.** `ConnectivityTest`, `PlacementPlannerTest.keepsLearnerThatNoWorkerReachesOutOfQuorums`.

**Cost.** None measured.
