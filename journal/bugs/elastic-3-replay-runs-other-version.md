# elastic-3: after `skip`, a command replayed the log with code that was never deployed

**Found by** a model's independent test of 0.4.0: `state get --class-path OTHER` committed and published the other version's results.

**Cause.** A skip or an edit starts an attempt without workers, whose fingerprint is empty. An empty one admitted any command.

**Fix.** `ReplayContext` keeps the fingerprint of the last workers through such attempts. A command replays only with that one, and not at all if 0.4.0 has lost it.
The check is repeated when the attempt is planned, since a command may have registered while the checkpoint was aligned.

**Rejected.** Keeping the fingerprint in the empty attempt: the planners use its absence to recheck a version's sources.

**Test.** `LoggedRecordScenarioTest.refusesCommandOfOtherVersionAfterSkip`.

**Cost.** A new field of the job in the coordinators' snapshots (version 5).
