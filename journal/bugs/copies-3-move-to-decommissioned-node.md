# copies-3: the end of a move to a decommissioned node was lost with the logs

**Found by** a model that [read](../checks/copies.md#only-read-and-untried) the quorum of backups, which causes it. Another showed it in the simulation.

**How it showed.** A lost replica of shard 0 moved to a decommissioned node, as a last resort. That node and one old replica synced the move's end. The coordinators lost that entry, and these two started 60 s after the other two. The job did not resume.

**Cause.** A joint move needed only the old quorum if its target was decommissioned, so that an operator could end the wait for a lost target. But such a move can finish, and the old quorum need not share a node with the new one.

**Fix.** The mark no longer counts. The leader stops waiting when `cluster decommission` names a dead target, until that reports again.

**Tests.** `LateBackupScenarioTest.restoresEndOfMoveToDecommissionedNodeWhoseHoldersStartLate` failed without the fix. `JobBackupTest.continuesOnceLostTargetOfJointMoveIsDecommissioned` covers the remedy, and was not run without it.

**Cost.** If a decommissioned target and a remaining replica both fail during a joint move, the command must be repeated. So it must if the leader changes before the move is cancelled.
