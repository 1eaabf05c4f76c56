# endpoints-6, endpoints-8: a source was dropped without a confirmation, and a removed one blocked its name

**Found by** a model that tested the connectors of 0.4.0. Without the permission for one topic of a pattern, the job ran on, and that topic's records became late (`pattern_topic_without_permission.py`).
After a confirmed removal, a new topic of that name failed the job at each start (`pattern_topic_name_reused.py`).

**Cause.** Nothing recorded whether a stored position belongs to a removed source. So only a rename could be refused, and an identity was compared for ever.

**Fix.** `SourcePosition.isRemoved` records it, in checkpoints, savepoints and exports. `SourceRemovals` is the one rule for a worker's admission, each attempt, `cluster upgrade`, restores and imports.
A version that declares a removed source with entirely other identities, and confirms the removal, starts it anew.

**Rejected.** Without that second confirmation, a removed source that returns on a mirror or with a wrong topic would silently repeat its input. A confirmation alone does not suffice either: one that stays in the code would hide a recreated topic.

**Test.** `StoredPositionTest.refusesVersionWithoutSourceUntilOneHasConfirmedItsRemoval`, `readsOtherInputUnderSourceNameOnlyAfterItsRemoval`. `MembershipTest.continuesMergeAfterRollbackOfVersionWithoutItsSource` now confirms its removals.

**Cost.** A new field in Raft entries, manifests and export headers. A data directory of 0.4.0 knows its last attempt's sources; its savepoints and exports do not, so their removed sources need a confirmation once.
