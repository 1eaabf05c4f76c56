# coordinator-2 (formats-3): a command over 2 MiB deposed every leader

**Found by** two models' independent tests, of the coordinators and of the formats.

**Symptom.** A job with 20,000 input files, or with an exception that quoted a large value, caused an election every second, and never ran.

**Cause.** Ratis refuses an entry above its buffer limit by ending the leadership, and the next leader derived the same command. Each file adds its identity to the entry.

**Fix.**

- An entry may have 16 MiB. A job whose start would take more than 40% of that is `FAILED` with the cause, since its restoration from a backup needs twice the size. That is about 60,000 files.
- The log drops a larger command instead of passing it to Ratis.
- Acknowledgments and checkpoints no longer carry the identities.
- Workers bound the text of a failure.

Raising the limit alone was the first attempt. The job with 24,000 files finished, but each checkpoint was an entry of 2.5 MB, and there were still 8 elections in 30 s on two cores.

**Tests.** `RatisLogTest.commitsCommandOfSeveralMebibytes`, `MembershipTest.failsOnlyJobWhosePartitionsExceedLogEntry`.

**Cost.** Each coordinator has 16 MiB of direct memory for its write buffer, instead of 8.
