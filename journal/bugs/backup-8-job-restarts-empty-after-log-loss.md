# backup-8 (known-5): a job restarted empty after the coordinators' logs were lost

**Found by** a model's independent test of the data tools. The journal had the id problem as a risk, but called one job safe.

**Symptom.** After `savepoint restore --replace` and the loss of all three logs, the job was `RUNNING` on empty state and published every result again.

**Cause.** The log alone allocated job ids, and the leader looked for backups only under the id of a job that it already had. The restored job had id 2;
the empty log gave its name id 1.

**Fix.** The state now has three kinds of id up to the highest: of a job in the log, deleted, and *lost*.

- Each storage node keeps a backup of the `ClusterRecord`: the job ids with their names, retired attempts, decommission marks and savepoints.
- `LogLossRecovery` merges that record, reserves each higher id that a node reports, and restores each lost job from its backup, the highest id first.
  No job is created while a step is pending.
- A worker that asks for a name that a lost job has, or may have, gets a job in `LOG_LOST`. A backup that arrives later replaces it. So does a restore, and
  `delete-job` ends it. The state machine decides this when it applies `CreateJob`, so a change of leader cannot miss it.
- The record has a random history id. A node that returns with the data of another history counts as one with a failed disk, since its job 1 is another job.

| Option | Verdict |
|---|---|
| Raise `highestJobId` to the highest reported id | Destroys data: `isDeleted` then holds for each lower id whose holders report later, and the leader deletes those jobs. |
| Ids from the clock | A revision leaves 23 bits for the id, and the lost job would still be unknown. |
| Job backups alone | They cannot tell a deleted job on a node that was down from a lost one, and lack the savepoints that an erasure needs. They remain the fallback, for data of 0.2.0. |
| Count each merge as a revision of the record | A wrong first version. Merging one node's older record made the log look as new as another node's newer one. |

**Tests.** `LostJobScenarioTest`; `ReleasedDataIT.restoresJobFromBackupsOfLostCoordinators` reads the backups of 0.2.0.

**Cost.** One more small file per storage node, written when a job or savepoint is added or removed. The Raft log has a new command, so 0.2.0 cannot read it.

**Left.** If all coordinators and at least three storage nodes start empty while every other storage node is down, that is a new cluster to every node, and the job starts empty.
