# After an export, a second run ended the first

Found by a model's independent test of the operator's tools.

**Symptom.** `run`, `state export`, `run`, `run`: the last one sent SIGTERM to the one before.

**Cause.** Only the launch of a process cleared the export's `temporary-node` markers, and `run` launches none.

**Fix.** Each start clears them.

**Test.** `LocalClusterTest.clearsTemporaryMarkersAtStart`. **Cost.** None.
