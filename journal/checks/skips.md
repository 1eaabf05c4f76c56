# Skips of logged records, and default lookups of elastic jobs

A model tested 390cf76f and 2a99dea1 on real processes, at 5052501d, on three shared cores. Each case ran once.

| Run | Result |
|---|---|
| `elastic/skip_of_logged_record.py`: `async`, `slow-replay` | A plain skip was accepted, also during the replay's first pass. 3,125 and 3,020 results lacked only the record. |
| The same, `future` | [skips-2](../bugs/skips-2-watermark-of-skipped-record.md). The control passed, and so did a lead of a day. |
| A log of 0.4.0 with two sources | A plain skip was refused, and accepted with `--keep-committed-effects`. An applied record was refused with that too. The output was exact. |
| 0.4.0 on this release's crashed elastic job | A coordinator refused the directory's `format-version=4`. This release then continued, with exact output. |
| `elastic/first_default_lookup.py`: two pauses and two kills, with local recovery | 13,602 results were exact, and 18 requests got 503. Only 2 results named an unaligned checkpoint. |
| `chaos --seconds 180`, elastic with local recovery, seed 1307424075 | Passed, but with 2 faults, because a savepoint took 3 minutes, and with aligned checkpoints: [skips-1](../bugs/skips-1-chaos-aligns-elastic-job.md). |
| The same after that fix, seed 1800677915, with `--rate 1000 --workers 3 --max-fault-seconds 6 --faults kill,pause,termination,partition,throttle` | Passed: 19 faults, 15 attempts, of which 3 gave a lost worker's tasks to another; 180,008 records, 11,280 looked-up cards. |

The first run of `first_default_lookup.py` listed only the last 100 checkpoints, and so reported the earlier ones as missing. That was the script's error.

## Only read

- The outbox keeps version 3. An entry that names the sender as receiver distinguishes the new log, and 0.4.0 wrote none. Only the data directory's version keeps 0.4.0 from reading it.
- A stateless step's dead letter passes the same consumers as other records, and so is counted as an effect.
- Any reader, also a limited one, can keep an elastic job aligned. The security guide now says so.
- For two sources in a log of 0.4.0, the refusal of `keylane skip` advises running `keylane skip`. It also names the option that works.

## Changed tests

- `ExchangeLogModel` decodes the same records as before, and also checks their counts.
- `LookupReader` and `GatewayHttpTest` keep their checks under `accepts_applied_offsets`, and add the default's refusal.
- `LoggedRecordScenarioTest` skips with the log's version, as the command does. Its helper repeats the steps of `RecordSkipper`, so only scripts cover that class's check.
- `core/history/LookupChecker.java` no longer accepts `applied_offsets` (04b8ea09).

## Untried

Backfills or dead letters as second effects on real processes; skips with local recovery; default lookups through a change of the leader.
