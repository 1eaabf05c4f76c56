# The timers of many keys ran almost one key at a time

**Found by** a model's independent test of flow control, as a regression of the [bound on a key's timers](api-2-timers-of-slow-key.md). 1,000 keys had 18 timers each at one event time,
with calls of 100 ms. After 66 s, 11,213 had fired. 0.2.0 fired all in 10 s.

With 50 such timers for each of 300 keys, a first fix fired 2,086 in 60 s.

**Cause.** Timers of one time are sorted by key, and one cursor passes them in order. A key at its bound stopped that cursor for all keys. Processing-time timers had the same fault.

**Failed attempt.** The first fix raised the bound sooner, from an estimate of the key's rate. The bound still ended at 2 s of work, so keys with more ran one after another.

**Fix.** The cursor passes a key at its bound. That key's further timers wait in `DeferredTimers`, in no epoch, and join the open epoch as its queue drains.

- A checkpoint stores one watermark for all keys, so the cursor stays within the millisecond of a deferred event-time timer. Recovery already handles a millisecond whose timers have fired in part.
- For its own key, the cursor is at the first deferred timer. Otherwise a released timer would precede a waiting record of an earlier epoch.
- A timer that a callback sets below that position joins the latest epoch of its predecessors, for the same reason.
- Keys whose timers have *successive* times cannot pass each other within a checkpoint. There the bound doubles with each slow key that had to wait for another, without the limit of 2 s.
  Keys with equal or interleaved times do not raise it.
- Timers no longer count toward the rollback of a slow key. It could not shorten their queue.

**Test.** In `BackpressureScenarioTest`, `runsSlowKeysConcurrentlyIfTimersExceedDrainTime` (three of its four cases) and `runsSlowKeysConcurrentlyIfTheirTimersHaveSuccessiveTimes` fail without the fix.
`TaskPropertyTest.matchesSynchronousInterpreterWithDeferredTimers` checks the order against the model, and fails without the second or the third rule.

**Cost.** A series of slow keys with successive times delays each checkpoint by the timers of one key, as in 0.2.0. Deferred timers take up to 12 MiB per task and kind, about 120,000 timers; beyond that, the cursor waits.
