# Commands on a local cluster ended or outlived the nodes of others

Found by a model's reading of the code, in an independent test of the operator's tools.

| Lead | Result |
|---|---|
| The first of two commands on a stopped cluster ends the nodes that the second uses | Confirmed. Each command registers its process under the directory's lock, and the last one ends all temporary nodes, also those of a killed command. A lock for the whole command would deadlock a pipe between two commands. |
| `add-node`, `add-job` and `upgrade` take temporary nodes for a running cluster | Confirmed. They are refused. |
| `cluster stop` beside `restart` or `add-node` leaves a node | Confirmed: they checked for running nodes before they had the lock. They check under it, as `upgrade` already did. |
| Two decommissions remove the last two workers | Already fixed: the count is checked under the workers' lock. |
| `add-job` copies `worker.confirmed-removals` | Already fixed: `replaceDeadWorkers` resets it. |

**Tests.** `LocalClusterTest.endsTemporaryNodesOnlyAfterTheirLastUser`, `refusesToChangeWorkersOfClusterWithTemporaryNodes`, `refusesRestartOnceConcurrentStopHasEndedAllNodes`. **Cost.** None known.
