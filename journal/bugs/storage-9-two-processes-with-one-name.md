# Two storage processes with one name displaced each other without end

Found by a model's independent test of the coordinators, beside [the same fault of workers](coordinator-6-replaced-worker-resumes.md).

**Symptom.** The two closed each other's connections on every node, and the placement alternated between their addresses.

**Cause.** The leader took each report for the node's, whichever process had sent it.

**Fix.** `StorageProcesses` gives the name to one process. Unlike for workers, a process that keeps reporting keeps it, because its disk has the acknowledged segments. The leader ignores the other one, never publishes its
address, and refuses it once both have reported for a whole failure timeout. The refused process exits with 1 and names the other's address. If both advertise one address, the leader cannot tell the second from a restart, so the earlier one exits.

Acknowledgments count by name, so the two were never two replicas. If a second process takes the name while the first is silent, that equals a replaced disk: it acknowledges nothing until it has been repaired, and the first one's directory stays.

**Test.** `DuplicateStorageNodeTest`.

**Cost.** A node that restarts at another address is accepted only one failure timeout after its predecessor's last report.
