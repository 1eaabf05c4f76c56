# A worker kept a wrong time after its clock was corrected

**Found by** a model's independent test of the core. A worker's clock was an hour ahead for 2 s. After the correction, timers due in 10 minutes fired at once, `getProcessingTime()` stood still an hour ahead,
and records dated 30 minutes ahead moved the watermark.

**Cause.** `TaskClock` returned the maximum of all its readings, and the source's bound for future-dated records only rose.

**Fix.** The clock follows a step back of more than 1 s, and stands still during a smaller one. The source reads the clock again in each poll.
Timers that fired or were set while the clock was wrong keep their effects and times; the worker cannot know that it was wrong.

**Test.** `ProcessingTimerTest.followsCorrectionOfWrongClock` and `detectsFutureDatedRecordAfterCorrectionOfWrongClock`.

**Cost.** One reading of the clock per poll. Not measured.
