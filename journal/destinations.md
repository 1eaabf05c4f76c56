# Several destinations

**Problem.** A job could not write scores to Kafka and to an archive, and the file sink wrote one file per checkpoint.

| Question | Choice | Rejected |
|---|---|---|
| Where do the records go? | One outbox. With several destinations, each record starts with an index. | An outbox per destination changes segments, reads and trimming. |
| What does an index mean after an upgrade? | Each stream's progress stores its index and the count, so a takeover reads old outboxes with the old index. | Names would have to be declared by each connector. |
| What does progress count? | All records of the outbox. Each destination stores progress for each epoch with any output, so the check for lost writes needs no position per destination. | It costs an empty transaction for an epoch with only other records. |
| Who holds a file until it rolls? | The publisher, in the outboxes that it shares with the other destinations. Storage trims at the lowest progress. | Open files that survive a takeover need a new commit record. |

All progress is checked before any destination is written. Otherwise a refused addition would leave a start marker that also refuses the rollback.

**Limits.** A savepoint waits 60 s for its output, and the coordinator slows checkpoints beyond 4,096 unpublished epochs, so the delay is at most 45 s.
Longer ones need a directive that releases held output. An added destination has no progress, which a takeover cannot tell from deleted progress, so it needs a restore.

**Not built.** The smaller `StreamWriter` contract. Topic patterns: partition numbers, the identity and the detection of added partitions all assume one topic.
Output timestamps: publishing without transactions relies on the broker refusing old timestamps, and the search for lost progress reads partitions from a timestamp.
Both need another mechanism first.
