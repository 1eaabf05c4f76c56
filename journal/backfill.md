# History, then live input

| Question | Decision |
|---|---|
| How do all tasks switch together? | The history's end is a planned `PartitionBoundary`, so the coordinator's code for added partitions does it, at the price of one new attempt. One sequential reader would have limited the live input to one task. |
| How do CSV and Parquet bind to a class? | Each row becomes a line of JSON, so the rules of `JsonFormat` and the file reader exist once. That costs a second parse, which was not timed. |
| What does alignment pause? | A Kafka partition, but only a whole reader of files. It reads them in turn, so pausing one file could wait for a later one for ever. |
| How does `orderByEventTime` run another function? | One timer per record, which continues with that function's callback. One timer per key would need a wrapper of the whole context to find the end of each record. |

`BackfillIT` found two faults. The lag metric asked the Kafka reader about an ended file. A poll stopped at an exhausted partition although a paused one still had an open response.

## A new feature for a running job

A trial on 0.3.0 added a history source to a live job: 47,825 values came from incomplete history, and timers were 28 s late.

| Option | Verdict |
|---|---|
| A second job builds the state, both stop at equal offsets, and a Raft entry attaches it | Not built. It isolates failures and fits any operator. But state ids, watermarks and two jobs' shards would have to merge, and two moving jobs have to meet. |
| A cutover time: live records after it, history before it | Not built. A late record that arrives after the history was exported is in neither. |
| The live job reads the history, and its own topic up to the offsets at which the state was added | Chosen. A rolling state accepts records in any order, so live records need not wait, and offsets divide the input exactly. |

The backfill's sources have no event time, so they hold back no timer. Their end is a fact of a checkpoint, and a new attempt passes it to tasks and gateways in the catalog.
The price: only rolling state can be backfilled, and an invalid row of the history fails the live job.

`benchmarks/features backfill` sends 10,000 payments/s to two workers, and adds ten features with 400,000 payments of history and 300,000 of the topic. Three runs on 11 cores, all verified:

| Existing operator | Score p99, ms | Timer p99, ms |
|---|---|---|
| Before | 160, 169, 173 | 266, 274, 278 |
| During the backfill, from 3 s after the upgrade's gap | 176, 176, 189 | 272, 272, 289 |
| The 5 s around the last attempt's start | 591, 520, 388 | 622, 534, 435 |
| After | 141, 121, 130 | 231, 207, 221 |

The backfill stays within 1.1 times the earlier p99. That baseline is 15 s after a cold start; against the later p99, scores are at 1.2 to 1.5.
The target of one gap of 2 s is missed twice. The upgrade restarts the workers' JVMs, and published nothing for 5.5, 4.1 and 4.1 s. The last attempt paused for 398, 291 and 246 ms.
Starting the new workers before the old ones stop would shorten the first, and a flag in the commit notice would remove the second. Neither is built.

A fault test found that a job's second backfill was refused as a renamed source, since it reads the same topic as the first.

## CSV as people save it

Of 73 variants of one file, a space after the delimiter was the only silent misread: it became part of a string, and so of a key. Unquoted cells are now trimmed.
An integer may end in `.0`, but not in `.000`, which may be thousands. Other forms of numbers and dates, and lines above the header, are refused with their cause.
