# Extra merchant-window rows from two producers are late events

**Lead.** Two runs of the fraud job on a backlog from two independent producers had 9,489 and 32 more rows in `merchant-windows` than windows. One producer gave none.

**Experiment.** Release 0.3.0, one run each: the same 600,000 purchases over 75 s of event time, 500 merchants, windows of 10 s and four partitions. Two concurrent `checker produce --input` wrote one half each, in time order; or one wrote all in time order.

| Producers | `late_event_count` | Windows | Rows | `checker verify` |
|---|---|---|---|---|
| Two | 177,542 | 4,000 | 50,084 | Passes; 2,960 reopened windows are compared by the sum of their rows |
| One | 0 | 4,000 | 4,000 | Passes |

**Conclusion.** No defect. Producers that write a backlog drift apart by more than the watermark's delay of 2 s, and the job's specification gives a further row for each reopened window. The input of the two original runs is gone, so their own counts were not checked.
