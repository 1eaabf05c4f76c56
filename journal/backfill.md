# History, then live input

| Question | Decision |
|---|---|
| How do all tasks switch together? | The history's end is a planned `PartitionBoundary`, so the coordinator's code for added partitions does it, at the price of one new attempt. One sequential reader would have limited the live input to one task. |
| How do CSV and Parquet bind to a class? | Each row becomes a line of JSON, so the rules of `JsonFormat` and the file reader exist once. That costs a second parse, which was not timed. |
| What does alignment pause? | A Kafka partition, but only a whole reader of files. It reads them in turn, so pausing one file could wait for a later one for ever. |
| How does `orderByEventTime` run another function? | One timer per record, which continues with that function's callback. One timer per key would need a wrapper of the whole context to find the end of each record. |

`BackfillIT` found two faults. The lag metric asked the Kafka reader about an ended file. A poll stopped at an exhausted partition although a paused one still had an open response.

A feature cannot yet be backfilled beside a running job.
