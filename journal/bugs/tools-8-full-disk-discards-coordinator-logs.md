# tools-8: a start on a full disk set intact coordinator logs aside

**Found by** a model's independent test of the operator's tools.

**Symptom.** A few attempts of `cluster start` on a full disk moved all three logs to `raft-corrupt-*`.

**Cause.** Ratis reports a full disk as a plain `IOException`, like damage. The log was moved aside for a second try and moved back when that failed too,
but the launcher killed the process in between.

**Fix.** The coordinator writes and syncs a file of one segment's size before it loads the log, and again before it moves one. If that fails, it exits with the cause.
Matching the exception's text was rejected, since it depends on the locale.

**Test.** `RatisLogTest.keepsLogInPlaceWhenDiskIsFull`.

**Cost.** 4 MiB written at each start.
