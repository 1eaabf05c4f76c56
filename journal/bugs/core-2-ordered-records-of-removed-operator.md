# core-2: an operator that was declared again had lost its ordered records

**Found by** a model's independent test. All records that waited in `orderByEventTime` were gone.

**Cause.** They had a TTL of 1 ms, and storage reclaims by the watermark of the remaining operators.

**Fix.** A waiting record and its key's sequence do not expire. The timer deletes the record, and `runDespiteDeadLetter` repeats that after a dead letter. The sequence expires once its latest time is delivered; otherwise a new record could replace a waiting one.

**Joins and patterns** lost their records and partial matches in the same way. Their states now have a deferred expiry (`ExpiryTimers`): an entry is written without its expiry, and with a timer at that time.
The timer writes it again, now expired. A removed operator's timers wait, so its entries do too. An import keeps such an entry without an expiry.

| Option | Verdict |
|---|---|
| Hold storage's watermark at the removal | No state of the job would ever be reclaimed again. |
| A watermark per state in storage | Each run, memtable and cached cell has one reclaimed time, and compaction plans by it. It would also keep each renamed state with a TTL for ever. Not built. |
| A timer that deletes the entry | `lower-watermark` could no longer restore a join's records. |
| A timer that adds the expiry | Chosen |

**Left.** Records that 0.4.0 stored keep their expiry, as `upgrades.md` says. A job's own states expire during a removal, as documented.

**Tests.** `RemovedOperatorTest`: `keepsOrderedRecordsOfOperatorThatIsDeclaredAgain`, `keepsRecordOfJoinThatIsDeclaredAgain` and `keepsPartialMatchOfOperatorThatIsDeclaredAgain`.

On real processes, a join and a pattern that were removed for 73 minutes of event time each gave 50 of 50 results. On 0.4.0, the join gave none.

**Cost.** One more read, one delete and up to one write per ordered record. Not measured. The records of a removed ordering, join or pattern stay in storage, like those of a window.
A join has two more timers, reads and writes per record, and a pattern one. A join of 1,000,000 records with a hot key took 77 s, and 61 s on 0.4.0, with equal output: one run each, on a shared machine.
