# commands-4: `cluster start-node` fails for a node that an export has started

**Found by** the chaos case `export_during_restart`, in both checkpoint modes. The fix of [commands-3](commands-3-export-ends-running-cluster.md) caused it.

**Symptom.** All nodes of a local cluster are dead, an export starts the coordinators and storage nodes, and a script starts each node. If a worker is first, the other commands fail with "is already running".

**Cause.** A worker's start cleared all temporary marks, so that the export leaves the nodes running. `start-node` then could not tell them from nodes that an operator had started.

**Fix.** A worker's start marks them as retained. The export leaves those running, and `start-node` adopts each once.

**Test.** `LocalClusterTest.acceptsOneStartOfNodeThatWorkerHasRetained`, and the chaos case.

**Cost.** None.
