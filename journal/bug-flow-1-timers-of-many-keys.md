# The timers of many keys ran almost one key at a time

**Found by** a model's independent test of flow control, as a regression of the [bound on a key's timers](bug-api-2-timers-of-slow-key.md). 1,000 keys had 18 timers each at one event time,
with calls of 100 ms. After 66 s, 11,213 had fired. 0.2.0 fired all in 10 s.

**Cause.** The bound rose only for a key whose rate was measured, which takes four waits. A key with 17 or 18 timers left the bound of 16 before that, so each key stopped all others for one or two calls.

**Fix.** `TimerQueueLimit` raises the bound from an estimate that needs one finished timer. Doubling without any estimate was rejected, since a series of slow keys would raise the bound without limit.

**Test.** `BackpressureScenarioTest.runsSlowKeysConcurrentlyIfTimersSlightlyExceedInitialBound`, which timed out without the fix.

**Cost.** The estimate counts the running timer, so it is up to twice too high. By calculation, a slow key that follows another can delay a checkpoint by 4 s instead of 2 s.

**What remains.** Keys that each have more timers than that at one event time still run almost one after another: of 300 keys with 50 such timers each, 2,086 timers fired in 60 s.
A higher bound would delay checkpoints, and a cursor that skips a key was not attempted. `failsToRunSlowKeysConcurrentlyIfTimersExceedDrainTime` is expected to fail.
