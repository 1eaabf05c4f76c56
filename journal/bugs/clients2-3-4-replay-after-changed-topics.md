# clients2-3, clients2-4: no command could replay an exchange log after a pattern's topics had changed

**Found by** a model that tested the fixes after 0.4.0, by combining topic patterns with elastic checkpoints.

- clients2-3: after a new matching topic and a crash of all workers, `savepoint create` was refused until a worker had run (`tests/repro/inputs/command_after_new_topic.py`).
- clients2-4: the deletion of a matching topic failed the job at an unaligned checkpoint. Commands were refused, and so were workers that confirmed the removal (`elastic_job_after_deleted_topic.py`).

**Cause.** The log needs the graph of the last workers. A command matched the pattern anew, and discovered the partitions of input that it never reads.

**Fix.** `PreparedJob.prepareReplay` takes the sources and partitions from the stored positions. `readTopics` omits the further topics, and adds those of `JobGraph.listMissingSources`.
The refusal of a worker names the command as a remedy.

**First attempt.** Omitting the further topics fixed only clients2-3.

**Tests.** Both scripts failed without the fix. `ReplayPreparationTest` and `KafkaTopicsTest.addsDeletedTopicOfLastWorkers` fail if the replay builds the current graph, and if the pattern adds no deleted topic.

**Cost.** After a deletion, the operator runs one command before the new version starts. A pattern that matches no topic at all still fails, also in a command.
