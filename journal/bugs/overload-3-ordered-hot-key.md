# overload-3: behind `orderByEventTime`, one hot key limited all keys

**Found by** a model's overload test. With one merchant at 5% and remote latency, the whole job ran at about 2,000 records/s, and at over 100,000 without the ordering.

**Cause.** An ordering runs the function's body in a timer's callback, so the body's reads were dependent ones. Only blocked records ran ahead to prefetch, not queued timers.
The key's deferred timers then held the watermark, and with it the ordered records of all other keys.

**Fix.** Once a key has waited for a dependent read, its queued ordering timers run ahead too (`RunAhead.startTimerShadow`). The key then proves fast, and `TimerQueueLimit` raises its bound.
The job's own timers still do not run ahead: their bodies request their reads as soon as they are due.

**Test.** `BackpressureScenarioTest.prefetchesReadsOfHotKeyBehindOrdering`.

The script's 600,000 records now take 29 s, and were unfinished after 120 s. Its control without a hot key took 44 s, on a shared machine.

**Cost.** The function runs twice for such a key's records, as it does for dependent reads without an ordering.
