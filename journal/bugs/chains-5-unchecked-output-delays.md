# chains-5: two more ways in which delayed output is late (open)

**Found by** a model's independent test of the fixes of chains-2 and chains-3.

**Symptom.** A function emits times up to 60 s before those of its input, and declares that delay. The window after it rejected 100 of 100 outputs in two cases:
an upgrade had added the function before the existing window; or an import had a `min_watermark` that was lowered to just before the unread records.

**Cause.** `OperatorConnections` skips a predecessor that is new. An import gives all operators without their own entry the same `min_watermark`.

**Fix.** None was attempted. A refusal of the first case would also reject harmless versions, because a declared delay does not show whether a function emits times before its input's.
The second needs the import to tell a lowered header from an exported one for each operator. The manual names the remedy for both.

**Test.** `OperatorConnectionsTest.failsToRefuseNewOperatorWithOutputDelayBeforeExistingWindow` is expected to fail. The import's case has none.
