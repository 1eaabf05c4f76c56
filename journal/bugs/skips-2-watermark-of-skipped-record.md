# skips-2: a skipped logged record kept its effect on the watermark

**Found by** a tester of 390cf76f, whose [entry](known4-16-half-applied-skip.md) names the case as not covered.

**How it shows.** In `tests/repro/elastic/skip_of_logged_record.py --scenario future`, a failing record of a remote key is 4 minutes ahead, which is below the limit for future-dated records.
A plain `skip` exits with 0. The watermark stays, and the checker counted 1,223 violations, such as results that were late or lacked unexpired state.
With aligned checkpoints, or with a lead of a day, the output equals that of the input without the record.

**Cause.** The worker that reads a record raises its partition's watermark, and commits that before another worker runs the record. Its own keys then use that watermark, and their output is final.
So no skip can remove the effect afterwards.

**Failed attempt.** A build counted each increase of a partition's watermark as a committed effect, in `Pipeline` and `SourceDriver.observeEventTime`. It refused the skip above.
It also refused that of `--scenario async`, whose event times are all correct, because correct records raise the watermark too. Such a job would need `--keep-committed-effects` for most skips, so the refusal
would no longer tell the operator anything, and the option leaves the same watermark. It was not kept.

**Not built.** A refusal only if a later record is behind that watermark. This record may be unread when the command runs.

**Fix** (`DeferredWatermarks`). The watermark does not count a record that can still be skipped.

- A plain `skip` accepts only a record whose effects are all in the log. So only its watermark is deferred, and a record with a local key or a direct output raises it at once. The fraud job has no such record.
- A directive names the epoch through which all receivers have committed a worker's logged records. That releases their watermarks, and so does the commit of an aligned checkpoint or of a replay's end.
- A position stores the highest two, with their offsets. After one skip, the watermark is exactly that of the input without the record. If both are skipped, it may be lower until the partition's next record.
- A bounded partition ends only after its release, because the end of the input expires state at the highest watermark.

| Rejected, not built | Why |
|---|---|
| Defer all watermarks | Each job's timers would wait for two more commits. |
| Use the second highest event time | Two records of one faulty producer would defeat it. |
| Log each record's watermark | It costs bytes per record, and gains only after several skips. |

**Cost.** The watermark of a partition trails to its last record with a local effect, or by the round trip of its logged records. That latency was not measured on real processes.

**Tests.** `LoggedRecordScenarioTest.omitsWatermarkOfSkippedRecord` and the three after it. The simulation's model still requires each partition's exact watermark, now as the maximum of the stored and the deferred ones.
It also checks each deferred one against its record, and that an aligned checkpoint has none.
