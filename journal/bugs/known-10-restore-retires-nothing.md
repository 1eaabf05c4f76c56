# A restore left a job able to publish the same output

**Found by** a model's review of the journal (the first case) and a model's independent test of the backup tools (the other two, as leads). A run of real
clusters showed the last two on 0.2.0.

| Case | Cause | Fix |
|---|---|---|
| The original's progress is of 0.1.0, and retention has removed its output | Such progress names no topics, so the restore could not tell the original from the source of a shadow job, and retired nothing | The restore is refused. Topics that have lost no record prove a shadow, which is accepted as before. |
| The original is of 0.1.0 and has never published | Its empty topics looked like those of a shadow | A shadow also needs evidence that the original publishes elsewhere: state of its producer id in another topic. Without any in all streams, the restore is refused. |
| A restore with `--repeat-output`, then one without | The first leaves the original untouched, so the second found no trace of it | It stores its topics in a stream that no worker reads, `INSTANCE-continued`. Each restore checks that stream. |
| A savepoint of a restored or imported job that has not run | That job has no stream to retire | The restore stores a **reservation** in its stream 0. The job stops there if it writes one of the reservation's topics, and discards it otherwise. |

The same mistake was in the comparison of topics by id: an original whose topic had been recreated counted as writing elsewhere. Names are compared now.

**Why the first case is refused.** The two situations leave the same data in Kafka. Retiring would stop a production job for the sake of a shadow, and a worker of
0.1.0 would ignore a reservation. One start with this release records the topics; `--repeat-output` gives the same output without blocking the original.

**Wrong guess.** The first reservation left the shadow's topics in the original's progress, where a later shadow would have taken them for shared output. Hence `StreamWriter.discardProgress`.

**What remains.** Take two jobs of 0.1.0 that have published only to topic A; the second also has a sink for B that has had no record. Neither Kafka nor a savepoint of that release stores sinks, so both leave the same data. A restore that writes only B must leave the first running and block the second, and no rule can do both. An export names no job instance,
so an import into another cluster cannot mark the exported job.

**Tests.** `OutputSuccessionTest` (`refusesRestoreAfterOneThatLeftOriginalUntouched`, `letsOnlyOneRestoreContinueOriginalWithoutStreams`, and the row `UNKNOWN, 41`, which
expected the old behavior), `PublisherTest.startsAfterRestoreOfItsFirstSavepointOnlyWithOtherOutput`, and in `KafkaSinkTest`
`knowsThatFormatVersion1WritesOtherTopicsOnlyIfNoRecordWasDeleted`, `doesNotTakeFormatVersion1WithoutOutputForJobWithOtherTopics` and `sharesRecreatedTopicButNoTopicOfDiscardedProgress`.

**Cost.** Each check of a restore reads the progress topic once more, and a restore with `--repeat-output` needs the destination. For progress of 0.1.0, it asks each broker for the producers of all topics, and a shadow of a job that has been silent for a day needs `--repeat-output`. Not measured.

**Expected failure.** `KafkaSinkTest.failsToDetectSharedTopicOfFormatVersion1ThatHasOnlyOtherOutput`.
