# inputs-3: a second run was admitted to an output directory whose files a reader had moved

**Found by** a model's independent test of the connectors during the bug round. Two runs revoked each other's claims in turn, and repeated 1,407 and 4,094 records.

**Cause.** The only evidence of another run was its published files, which readers may move or delete.

**Fix.** `DirectoryAdmission` also refuses a job if another one has a verified claim, which precedes that job's first file and is never removed. Restored jobs continue the output as before.
Of two runs that 0.4.0 has admitted, the one with the last claim continues.

**Earlier decision reversed.** The fix of formats-17 kept "delete the files" as the way to run again, and its test required that. A deleted file and a consumed one look alike, so both promises cannot hold; exactly-once output wins.
That test now requires the refusal.

**Rejected.** Revoking the earlier run for good: the second run would still repeat what the reader has consumed.

**Limit.** A job of 0.2.0 or earlier has no claim until it writes a file with a later release.

**Test.** `JsonLinesSinkTest.refusesOtherRunAfterReaderHasRemovedFiles`.

**Cost.** To run again from the start, `.keylane/` must be deleted too, as the error says.
