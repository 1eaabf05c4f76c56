# A slow key inherited a fast key's timer bound

**Found by** a model's independent test of the engine and the storage nodes. After 20,000 cheap timers of one key, 500 timers with calls of 100 ms of another key joined one epoch, and all output paused for 45 s.

**Cause.** The [bound](flow-1-timers-of-many-keys.md) that a fast key had earned belonged to the task.

**Fix.** Each key earns its own. The task remembers the 4,096 that were raised last, and each decays in epochs in which its key has no deferred timer.

Keeping the bound in the key's queue was rejected from the code: the queue of a key with successive times runs empty between scans, and would start at 16 again.

**Test.** `TimerQueueLimitTest.keepsBoundOfFastKeyFromSlowKey`, whose second case fails without the fix.

**Cost.** Each key with many due timers needs a round trip per doubling; not measured.
