# power-6: a changed bit in `raft-meta.conf` removed another coordinator

**Found by** a model's independent test of power losses and disk faults.

**Symptom.** A coordinator with a changed name in that file won an election and committed the wrong members. The renamed coordinator then exited at each start.

**Cause.** The file has no checksum, and Ratis prefers it to the configured group.

**Fix.** The members never change, so each start deletes the file.

**Test.** `RatisLogTest.leadsWithAllMembersAfterDamage`, with `MEMBER_NAME`.

**Cost.** None.
