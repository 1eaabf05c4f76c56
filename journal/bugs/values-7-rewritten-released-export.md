# A rewritten export of 0.2.0 was refused

**Found by** a model's independent test of the fixes of JSON, dead letters and exports. Python had added spaces to a value with the pattern `ss.SSSSSS`.

**Cause.** `JsonFormat.fromJson` accepted the former text of a time only if the whole value had the bytes that 0.2.0 writes.

**Fix.** `JsonEquivalence` compares the trees instead. It ignores white space, escapes, the order of fields, the notation of numbers and absent null fields. A time must still have its former text.

**Test.** `DateFractionsTest.readsRewrittenExportOfEarlierRelease`.

**Cost.** Such a value is parsed up to four more times; not measured.
