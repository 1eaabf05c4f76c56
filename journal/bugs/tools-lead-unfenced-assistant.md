# A paused assistant could change a complete savepoint

Found by a model's reading of the code, in an independent test of the operator's tools.

**Symptom.** An assistant that resumed after the others had finished could add run files with entries that an erasure had removed.
It could also delete a file of the complete savepoint, if it was paused between finding that file missing and `deleteIfExists`.

**Cause.** Only claims of shards checked for the leader. That check is no fence either: a resumed assistant takes a killed leader's last heartbeat for a new one.

**Fix.** The manifest is the fence. Each process creates a file under a temporary name, checks that there is no manifest, and only then writes or renames it.
The command deletes all other run files again after the manifest, as an erasure does. So a file that passed the check is unlinked, and its rename fails.
No process deletes a finished file; it renames over a damaged one.

**Second fix.** A link has its content before the check, so an assistant that was killed between the two left erased entries behind. Now only the command, which holds the lock, links.
It links all runs of the base before any copy starts, and the existing cleanup deletes the unused ones. Assistants verify the links as they do an interrupted command's files, and copy under the fence where no link is possible.
Linking after the assistants' reports would need another field in them, and would leave all copies between file systems to the command.

**Tests.** `RunFileTest.fencesPausedAssistantOnceSavepointIsComplete`, `replacesDamagedFileByRename`, `sharesBaseFileOnlyByLinksOfCommand`, `copiesNoBaseFileIntoCompleteSavepoint`. No real process was paused, and NFS was not tried. **Cost.** One `stat` per run file; not measured.
