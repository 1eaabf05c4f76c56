# skips-2: a skipped logged record keeps its effect on the watermark (open)

**Found by** a tester of 390cf76f, whose [entry](known4-16-half-applied-skip.md) names the case as not covered.

**How it shows.** In `tests/repro/elastic/skip_of_logged_record.py --scenario future`, a failing record of a remote key is 4 minutes ahead, which is below the limit for future-dated records.
A plain `skip` exits with 0. The watermark stays, and the checker counted 1,223 violations, such as results that were late or lacked unexpired state.
With aligned checkpoints, or with a lead of a day, the output equals that of the input without the record.

**Cause.** The worker that reads a record raises its partition's watermark, and commits that before another worker runs the record. Its own keys then use that watermark, and their output is final.
So no skip can remove the effect; it could only be refused.

**Failed attempt.** A build counted each increase of a partition's watermark as a committed effect, in `Pipeline` and `SourceDriver.observeEventTime`. It refused the skip above.
It also refused that of `--scenario async`, whose event times are all correct, because correct records raise the watermark too. Such a job would need `--keep-committed-effects` for most skips, so the refusal
would no longer tell the operator anything, and the option leaves the same watermark. It was not kept.

**Not built.** A refusal only if a later record is behind that watermark. This record may be unread when the command runs.

**Test.** `LoggedRecordScenarioTest.failsToRemoveWatermarkOfSkippedRecord`, a `@KnownIssue`.
