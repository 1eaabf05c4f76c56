# One call kept a fast key's timer bound at 16

**Found by** a model's independent test of timers, as a regression of the bound on a key's timers. A key had 20,000 timers that each read an entry, and only the first made a call. After 59 s, 14,451 had fired. 0.2.0 took 2.6 s.

**Cause.** A key counted as slow for as long as its queue existed after one dependent wait, and deferred timers kept that queue. With fewer than four waits, its rate was not measured either.

**Fix.** The bound doubles when a key with deferred timers has started half of the bound since its last dependent wait.

**Test.** `TimerQueueLimitTest.doublesBoundOfFastKeyPerRoundTrip`: 3.5 s of simulated time instead of 91 s.

**Cost.** A key whose timers turn slow after many fast ones has a longer queue, as a key without any wait already had.
