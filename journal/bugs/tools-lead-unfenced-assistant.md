# A paused assistant could change a complete savepoint

Found by a model's reading of the code, in an independent test of the operator's tools.

**Symptom.** An assistant that resumed after the others had finished could add run files with entries that an erasure had removed.
It could also delete a file of the complete savepoint, if it was paused between finding that file missing and `deleteIfExists`.

**Cause.** Only claims of shards checked for the leader. That check is no fence either: a resumed assistant takes a killed leader's last heartbeat for a new one.

**Fix.** The manifest is the fence. Each process creates or links a file under a temporary name, checks that there is no manifest, and only then writes or renames it.
The command deletes all other run files again after the manifest, as an erasure does. So a file that passed the check is unlinked, and its rename fails.
No process deletes a finished file; it renames over a damaged one. An assistant that is killed between a late link to the base's file and the check leaves that link until the next erasure.

**Tests.** `RunFileTest.fencesPausedAssistantOnceSavepointIsComplete`, `replacesDamagedFileByRename`. No real process was paused, and NFS was not tried. **Cost.** One `stat` per run file; not measured.
