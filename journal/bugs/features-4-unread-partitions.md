# features-4, cases-1, cases-2, payments-3: the watermark passed unread partitions

**Found by** three models' independent tests. Beside another source, a `HybridSource` dropped all 2,160 records of its live backlog (features-4), and a join lost half of its pairs (cases-1).
Alone, it dropped the records of a partition whose history ended early (cases-2). After a planned addition, a hold expired before its capture in a new partition was read (payments-3).

**Cause.** A partition beyond its source's next boundary was assigned, but held back no watermark.

**Fix.** `UnreadPartitions` opens a second reader for those partitions, and previews each up to its first event time. The task sends the result as its idle limit, so no message or stored format changes.
An empty partition holds the watermark until its idle timeout. A failed preview holds it, and is repeated after 10 s.

| Option | Verdict |
|---|---|
| Hold the watermark until the boundary | No window would fire during a long history or backlog. |
| Hold it at the end of the history | Misses cases-2. |
| Send the preview as the partition's watermark | With `setMaxWatermarkDrift`, the history would wait for a watermark that only its own end releases. |
| Send it as a limit | Chosen. The exchange already proposes the watermark without the limits, and all sources measure their drift from that while a history is read. |

**Wrong guess.** Exempting only the history from the drift seemed enough. Another source would then pause at the limit, hold the proposal there, and pause the history.

**A skipped first record.** A previewed record with too high a time may be skipped later. The first fix let a task that read the whole history hold the watermark after its end, which left out a history on several tasks.
There, an ended task cannot hold it: one that ends early would stop all windows, and with a drift limit the other tasks too. So each directive now has the source's highest checkpointed watermark, which bounds the previews
in both cases. A stale bound only delays the watermark.

**Left.** A partition that is added while an attempt reads up to an earlier boundary holds nothing until the workers discover it.

**Test.** `UnreadPartitionTest`.

**Cost.** One more reader per task, until each unread partition has shown a record. A job whose unread partition is empty and has no idle timeout fires no timer before the boundary. History beyond a live partition's first record is not limited by the drift. Before a boundary, the watermark trails by one checkpoint. Not measured.
