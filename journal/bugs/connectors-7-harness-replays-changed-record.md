# JobHarness applied a step twice after a crash

**Found by** a model's independent test of the connectors. A `map` that multiplies an amount in its record gave 50000 instead of 500 for 10 of 30 seeds.

**Cause.** `MemorySource` emitted the caller's object at each replay.

**Fix.** It stores a copy, and emits a copy of that.

**Test.** `MemorySourceTest.emitsUnchangedRecordAtEachReplay`

**Cost.** None outside tests.
