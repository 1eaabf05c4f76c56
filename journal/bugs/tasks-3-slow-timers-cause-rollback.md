# The slow timers of a busy key caused a rollback

**Found by** a model's independent test of timers. A key with 5% of the records, all cheap, had 30 timers with calls of 100 ms, and the attempt ended with `OverloadException`. 0.2.0 did the same.

**Cause.** The detector divided the cheap records that waited behind the timers by the rate of the timers' calls.

**Fix.** The wait of a timer neither starts, continues nor ends an overload. Only waits of records do.

**Test.** `BackpressureScenarioTest.doesNotRollBackForCheapRecordsBehindSlowTimersOfTheirKey`.

**Cost.** A burst of slow records behind slow timers is detected only when those records run.
