# A session with allowed lateness emitted the same result twice

**Found by** seeds 2009235 and 2014994 of `LocalRecoverySimulationTest`, 2 of 25,000 at `4cae9c2a`, which is [not on main](../README.md#commits-that-are-not-on-main). The model was right. Local recovery was not the cause: one task without a fault reproduces it.

**Cause.** A key's watermark reaches a time with its first timer of that time, which the window operators took to be the firing timer. That held while its tag was empty.
Since 16549852 (after 0.3.0), a session's firing tag is `@START`, which sorts after the cleanup tag of an earlier session. A burst of timers can pause between the two.
A record in that interval fired its session as an update, and the pending timer then emitted the same result again.

**Fix.** A record that fires a session deletes the pending firing timers of the sessions that it touches. Only records at that exact watermark pay for a delete.
Tumbling and sliding windows still have the empty tag, so their firing timer is first.

**Alternative, not built.** A separator that sorts before the digits would restore the order, but the result would again depend on the spelling of a tag.

**Tests.** `firesSessionOnceForRecordBetweenTimersOfOneTime` in `TimerBurstOrderTest`, and with both seeds in `LocalRecoverySimulationTest`. All three fail without the fix.
