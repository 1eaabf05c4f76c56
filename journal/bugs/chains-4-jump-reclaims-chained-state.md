# chains-4: one jump of the watermark reclaimed live state behind an output delay

**Found by** a model's independent test of the fix of chains-3.

**Symptom.** A window with 60 s of allowed lateness fed a counter with a TTL of 20 s. After one early record per partition and `lower-watermark`, all 100 counts restarted.

**Cause.** The confirmed limit for reclamation follows the sources' watermark. An operator behind an output delay trails that, so only its own watermark protected its entries, and the jump raised it.

**Fix.** Each fragment subtracts its input delay from the limit.

**Test.** `WatermarkScenarioTest.restoresStateBehindOutputDelayAfterEarlyRecord`.

**Cost.** In such a job, expired entries stay on disk until the confirmed limit has passed the delay too. Not measured.
