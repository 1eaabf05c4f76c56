# The timer bound of a fast key grew linearly for successive times

**Found by** a model's independent test of timers, as a regression of [deferred timers](flow-1-timers-of-many-keys.md). 60,000 timers of one key, one per millisecond, took 24.5 s. 0.2.0 took 4.7 s.

**Cause.** A callback counted toward the doubling only while the key's queued and deferred timers filled the bound. With successive times only one timer is deferred, so one callback per round trip counted.

**Fix, test and cost.** Those of [the frozen bound](tasks-1-one-call-freezes-timer-bound.md). The test's second case takes 5.9 s of simulated time instead of 20 s.
