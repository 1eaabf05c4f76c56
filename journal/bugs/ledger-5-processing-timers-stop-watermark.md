# One key's processing-time timers stopped the event-time timers of its task

**Found by** a model's independent test of the core. Two keys with 2,500 slow processing-time timers each delayed the event-time timers of all keys by 50 s.

**Cause.** Each kind of timer had its own bound, but both compared it with the key's timers of both kinds. The higher bound of one kind then kept the key above the other's.

**Fix.** Each bound counts only its kind. With [deferred timers](flow-1-timers-of-many-keys.md), slow keys no longer raise the bound of processing-time timers, which alone ends the reported case.

**Test.** `BackpressureScenarioTest.firesEventTimersWhileOneKeyHasManyProcessingTimers`, which fails on the tested version. It also passes with deferred timers and a common count, so `TimerQueueLimitTest.defersNoEventTimerForQueuedProcessingTimersOfItsKey` covers the separate count: without it, the other key waits for 987 slow timers.

**Cost.** A key can have a full queue of each kind, so a checkpoint may wait twice as long for it.
