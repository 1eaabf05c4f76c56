# A restore repeated file output if the directory lacked `.keylane/`

**Found by** a model's independent test of the connectors.

**Symptom.** The output was moved with `mv old/* new/`, which omits the hidden directory. A restore into `new` succeeded without `--repeat-output`, and the results after the savepoint appeared twice.

**Cause.** The [check for output without progress](broker-5-restore-with-other-progress-topic.md) was implemented only for Kafka, and a restore turns off the file sink's own check for other jobs' files.

**Fix.** If the savepoint's job has no progress, the restore is refused when a file name has that job's tag, or the tag of another job without progress. The latter may be an earlier restore of the same savepoint.

**Remaining.** A directory whose readers have removed all files, and that has lost `.keylane/`, equals a new one.

**Tests.** `JsonLinesSinkTest.findsOutputOfAnyJobWithoutProgress` and `findsUntrackedOutputOnlyInFilesWithJobTag`.

**Cost.** Such a restore lists the directory and its subdirectories for each of its checks. Not measured.
