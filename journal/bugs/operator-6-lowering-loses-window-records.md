# operator-6: after `lower-watermark`, stored windows lost their further records

**Found by** a model's independent test of the operator's tools.

**Symptom.** A record 8 minutes ahead fired sessions and windows with an allowed lateness, without reaching their cleanup. After the command, the further records of 20 of 20 keys reached no result, and were not counted as late.

**Cause.** The operators presumed that a stored window above the watermark still has its firing timer. A lowered watermark breaks that.

**Fix.** Each record that joins a window above the watermark sets a firing timer. A session deletes the timer at its former end, so it has one timer.

**Failed attempt.** Sessions first added a timer at a multiple of the gap and deleted none. Results were right, but a session had several timers, which `ReleasedDataIT` showed in the exported state. The fix was changed, and the test was not.

**Rejected.** Setting the timers in the command fires windows that got no further record, and does not cover an import with a lower watermark. A flag in the summary changes the stored format of every window.

**Test.** `WatermarkScenarioTest.firesStoredWindowAgainAfterWatermarkIsLowered`.

**Cost.** One more written entry per key, window and epoch, and a deleted timer for each record that extends a session. Not measured.
