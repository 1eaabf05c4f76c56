# A record that overwrote one value many times failed every attempt

**Found by** a model's independent test of the engine's fixes, as a regression of [known-39](known-39-several-large-records.md). Each of two chained operators put a value of 100 kB 600 times.

**Cause.** A large record reserved its write set's size with all overwritten entries, and kept that reservation until the checkpoint.

**Fix.** Overwritten entries are removed before a reservation, and again whenever the write set has grown by a quarter.

**Test.** `TaskMemoryTest.reservesNoMemoryForOverwrittenEntries`.

**Cost.** A few passes over the writes of a record above 32 MiB; not measured.
