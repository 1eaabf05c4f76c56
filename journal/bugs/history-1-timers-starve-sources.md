# Overdue timers paused the sources permanently

**Found by** a model's independent test with recorded histories. After a worker outage of 20 s, a job with periodic processing-time timers read no further record.

**Cause.** A task read no source while a due timer waited for capacity and the lag exceeded 25,000 records. Processing-time timers keep becoming due without input, so
the pause kept the lag high, and the lag kept the pause.

**Fix.** Only event-time timers pause the sources. Those can also stay overdue for minutes, so `SourcePause` interrupts their pause for 100 ms after 400 ms.
The two kinds of timers share one budget, and event-time timers always took it first. They now take turns.

**Test.** `BackpressureScenarioTest.readsBacklogWhileProcessingTimersStayOverdue` and `readsBacklogWhileEventTimersStayOverdue`. My first version appended a large backlog, and passed without
the fix: the simulated task read it before the lag was sampled. A withheld partition now holds the lag. The turns of the two kinds have no test of their own.

**Cost.** On a backlog, a burst of timers that takes over 400 ms shares a fifth of the time with records. Not measured.
