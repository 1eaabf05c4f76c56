# admin-5: commands on a copy of a local cluster's directory changed the original

**Found by** a model's independent test of the operator's tools.

**Symptom.** `state export --dir copy` printed the original's state, and `state erase --dir copy` deleted the key from the original. On a copy of a cluster of 0.2.0, an export upgraded the original's files.

**Cause.** `cluster.json` and the nodes' settings have absolute paths, which only `cluster start` wrote anew.

**Fix.** The manifest's paths are derived from `--dir` when it is read, and the settings are corrected before a node is launched. If the former directory still has a cluster, the recorded processes are its own, and are forgotten.
A command on a stopped cluster also requires free ports, since a running original has the same ones, and the same credentials.

**Tests.** `LocalClusterTest.usesOnlyItsOwnFilesAndProcessesAfterCopyOrMove` and `refusesCommandOnStoppedClusterWhosePortIsInUse`.

**Cost.** Each launch reads the settings of all nodes; not measured.
