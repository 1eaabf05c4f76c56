# A killed command's assistant made the repeated one confirm an unreadable savepoint

**Found by** a model's independent test of release 0.4.0 (savepoints-4). The repetition added `--base`, and so had another data key.

**Cause.** Only the manifest fenced an assistant. It renamed files with the former key over the leader's, and the sizes were equal.

**Fix.** `CreationFence`: a writer creates its partial file, whose name has the key's fingerprint, and then compares `wrapped-key`. A leader stores its key, and then unlinks the partial files of other keys.

**Test.** `SavepointDirectoryTest.excludesAssistantOfCommandWithOtherDataKey`.

**Wrong guess.** The first test passed without the unlinking, because a leader also deletes the longest partial file of each run that it copies.

**Cost.** The partial files of an interrupted savepoint of 0.4.0 are copied again.
