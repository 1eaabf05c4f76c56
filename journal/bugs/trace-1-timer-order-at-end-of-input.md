# Processing-time timers fired out of order at the end of bounded input

**Found by** a model's independent test of the core, as trace-1.

**How it showed.** A key's first record set a timer for a day later that removed its sum, and its last record set one for ten minutes later that emitted it. In a job without event time, 21 of 20,000 keys emitted 0.

**Cause.** All stored timers were queued once the cursor had the final watermark. A record that still waited for a read then set a timer, which joined its key's queue behind later ones.
The lookahead usually holds the cursor behind such a record, but not before the first watermark.

**Fix.** Timers fire early only after the executor has drained once at the end of the input. A test of the oldest unfinished watermark would miss a chained operator, whose last records already have the final watermark.

**Test.** `ProcessingTimerTest.firesInTimeOrderIfInputEndsBeforeSlowReadSetsTimer`, for a record, an event-time timer and a chained operator.

Timers that renew themselves cannot postpone that drain: a timer that sees the final watermark sets no processing-time timer.
`ProcessingTimerTest.finishesBoundedInputWhileSlowTimersAreAlwaysDue` checks that, and passed without a further change.

**Cost.** The early timers of a task wait for its slowest unfinished key. Not measured.
