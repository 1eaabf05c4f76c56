# A session operator that was declared again never emitted its open sessions

**Found by** a model's independent test of upgrades. Ten punctual records joined a stored session that never fired.

**Cause.** A removed operator's timers were deleted when they became due, while its state stayed. A record that extends a session sets no timer.

**Fix.** The timers stay, as the state does, and fire once the operator is declared again and [its own watermark](upgrade-8-readded-operator-backlog.md) reaches them.

**Test.** `RemovedOperatorTest.firesTimersOfOperatorThatIsDeclaredAgain`

**Cost.** The timers of a removed operator stay stored. Timers that 0.2.0 has deleted do not return.
