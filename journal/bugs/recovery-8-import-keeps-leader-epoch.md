# recovery-8: the runbook's import for replaced input left the job failed

**Found by** a model that followed the runbook (`runbook_remedies.py --case=expired,replaced`). The broker had restarted once, and the topic was recreated. The import with offset 0 exited with 0, and the job failed with "Kafka no longer has the next offsets". 0.4.0 has the same code.

**Cause.** Each exported offset has a `generation`, the leader epoch of the record before it, which no page mentioned. It stayed with the edited offset, so the source took the new topic's lower epoch for a truncation.
By the code, it also kept the job from sampling the new topic for moved keys.

**Fix.** An export adds `position_hash`, and an import uses the generation only for that identity and offset. Without an identity it never does, which covers exports of 0.4.0. The runbook now names the two other steps.

**Wrong guess.** An offset that was raised to the start of an expired log passed with the stale generation, in one run.

**Limit.** An export of 0.4.0 cannot show an edit that keeps or replaces the identity. The job can then fail as before, until the `generation` is removed.

**Test.** `ExportHeaderTest.keepsGenerationOnlyAtExportedPosition`.

**Cost.** One more field in the export header of version 5.
