# The timers of one slow key stopped all checkpoints

**Found by** a model's independent test of the job API. 3,000 timers of one key, each with a call of 20 ms, left 45 s without a checkpoint, and `status` named no key.

**Cause.** Only records counted as a key's queue. Its timers were admitted up to the limit that cheap timers had earned, all into one epoch.

**Fix.** Unlike a record, a timer can stay in storage until its key is ready. `TimerQueueLimit` stops the timers of one time domain while a key has too many waiting: 16 at first,
and never more than a slow key finishes in 2 s. The bound doubles when a key drains it without a wait, or when one slow key follows another, and decays while it is unused. Due timers also count as the key's queue, so `status` names it.

A slow key does not lower the limit of all timers, as it did for processing-time timers: one timer of a key with many slow records would throttle the timers of all other keys.
A constant bound was rejected, since each fast key with more timers of one time would stop the cursor for a round trip. My first version gave a slow key the bound of its records. But timers
of one time are sorted by key, so many keys with 50 slow timers each would have run one after another (`runsSlowKeysSideBySideIfEachHasManyTimersOfOneTime`).

**Test.** `BackpressureScenarioTest.completesCheckpointsDuringTimersOfSlowKey`. Without the fix, event-time timers left a gap of 20 s, and processing-time timers caused a rollback.

**Cost.** Timers fire in order, so the later timers of the task's other keys, and its watermark, wait for the slow key. Their output waited for its checkpoint before, too. If many keys each have more than 2 s of timers
at one event time, they overlap only in those 2 s, which is slower than before.
