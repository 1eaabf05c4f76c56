# In JobHarness, idleness depended on the number of calls

**Found by** a model's independent test of the connectors. An hour on the manual clock left a partition active, while eleven calls of `getOutput` made one idle.

**Cause.** The engine measures idleness on its loop's clock, which in the harness is the virtual time of checkpoints.

**Fix.** The harness gives the engine a short idle timeout, and its source reports unread input until the job's own timeout has passed on the manual clock. Running the virtual time for a timeout of a day would take too long.

**Test.** `MemorySourceTest.measuresIdleTimeoutOnTheManualClock`

**Cost.** None outside tests.
