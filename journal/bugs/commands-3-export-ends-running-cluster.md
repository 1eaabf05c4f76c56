# commands-3: `state export` ends the nodes of a running job

**Found by** a model's independent test of the fixes to the operator's tools. The sharing of a stopped cluster's nodes caused it.

**Symptom.** A killed command left its temporary nodes, and `cluster start-node` added a worker. The next export ended all nodes but that worker.

**Cause.** The last command ends every node that is marked as temporary, and `start-node` cleared only the mark of the node that it named.

**Fix.** Starting a worker clears all marks.

**Test.** `LocalClusterTest.adoptsAllTemporaryNodesWhenWorkerStarts`.

**Cost.** None.
