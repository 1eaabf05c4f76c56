# The comparison of runs trusted dropped tombstones after four lookups

Found by a model's review of the journal.

**Symptom.** None on real processes. In a unit test, a copy that lacks a needed tombstone after ten harmless ones shows it.

**Cause.** `RunComparison` limited its device reads by assuming that further tombstones hid nothing.

**Fix.** It checks each one. Beyond 16 lookups and one per 64 keys, the result is `UNVERIFIED`, and the replica flushes or merges itself.

**Test.** `RunComparisonTest.neverAcceptsLostTombstoneAfterHarmlessOnes`. **Cost.** A replica without filters in memory shares less work if the job deletes much; not measured.
