# With injected latency, lookups starved the job's reads

**Found by** seed 7 of `LookupScenarioTest.returnsModelStateOrErrorUnderRandomFaults`, after other changes had shifted its timing.

**Symptom.** Takeovers took 20 to 50 s, and the last one did not finish within the minute. Storage answered `UNAVAILABLE` to scans and outbox reads.

**Cause.** `LatencyTransport` refuses a page while its delayed responses exceed the read budget. Results of lookups counted in that budget, but were never refused by it. That seed has a budget of 2,000 bytes.

**Wrong guesses.** The quorum for backups, then the read queue, and then a reader that never ran. The storage node had answered each request; only the injector replaced the answer.

**Fix.** The budget omits lookups, which have their own quota and backlog limit.

**Test.** That seed failed without the fix, and seeds 0 to 79 pass with it. **Cost.** None without injected latency.
