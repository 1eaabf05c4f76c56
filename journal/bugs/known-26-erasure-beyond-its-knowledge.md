# An erasure exited with 0 beside a decommissioned node, or with an emptied list of savepoints

**Found by** a model's review of the documents and the code.

**Cause.** The erasure took its nodes from the status, which omits decommissioned nodes that have ended, whether or not they were wiped. After a loss of the coordinators' logs, it took the empty list of savepoints for complete.

**Fix.** A decommissioned node stays in the [erasure's scope](backup-10-former-holders.md) until the coordinators have stored that it is wiped. `cluster decommission` stores that after it has wiped a running node or deleted a local node's
directory, and with `--data-destroyed`. An erasure does not wait for such a node, but names it and exits with 1.

The cluster's backup restores the list of savepoints. If a job returns without such a backup, as with the data of 0.2.0, the list gets the entry `SavepointLocation.UNLISTED`. Each erasure then exits with 1, until `savepoint forget --unlisted`.
It also exits with 1 while a node has data of a lost job that may be the erased one.

Neither change advances the revision of the membership or of the list, because the commands in a log of 0.2.0 expect the old numbers.

**Test.** `ErasureScopeTest.keepsDecommissionedNodeUntilItIsWiped`, `LostJobScenarioTest.listsUnknownSavepointsAfterLossWithoutClusterBackup`.

**Cost.** Nodes that an earlier release decommissioned need one confirmation, since it did not record their wipe.
