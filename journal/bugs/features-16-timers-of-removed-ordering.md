# features-16: the timers of a removed ordering restarted the job without end

**Found by** a model's independent test. After the confirmed removal of `orderByEventTime`, each attempt failed with "has no processTimer method".

**Cause.** The ordering shares its operator's timers, and only it knew their tags. The cleanup timers of removed panes had the same fault.

**Fix.** An operator without an ordering counts such a timer as a dropped record. A sliding window without panes ignores their timers.

**Tests.** `TemporalOperatorTest.passesNoTimerOfRemovedOrderingToFunction` and `PaneWindowTest.ignoresTimersOfRemovedPanes`.

**Cost.** A job's own timer tags must not begin with U+10FFFF.
