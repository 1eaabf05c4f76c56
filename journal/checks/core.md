# Finds in the core (0.4.0, `11bd7881`)

`API` is `libraries/keylane-api/src/main/java/io/keylane/api`, and `TRANSFER` is `tools/keylane-transfer/src/main/java/io/keylane/transfer`. No find needs a fault.
The scripts use one worker, 16 key groups, small heaps, no warm-up and a checkpoint interval of 200 ms; only core-5 has a setting that matters. Each control passed 1 of 1. "(read)" marks a claim that was not run.

## core-1. An import with another key group count drops the records that wait in `orderByEventTime` before a window (import_drops_ordered_records.py)

- **Class:** loss. **Promise:** IM8, IM10 (editing only `key_group_count` changes the count; an import keeps backlogs and windows), RF10.
- **Symptom:** the job is stopped while one task is behind with its timers, here because of a hot key. After the import, 48,511 and 79,204 of 100,000 timely records are `DROPPED`. The same export with its own count loses none.
- **Runs:** 2 of 2. A draft that stopped the job after all timers had fired was incomplete.
- **Cause:** `TRANSFER/state/ExportedWatermarks.java` (`readEventTime`) gives each key group the lowest watermark, but the highest cleanup watermark. `API/window/WindowOperator.java` (`isClosed`) then rejects each waiting record whose window is not stored yet.
- **Neighbors (read):** panes and sessions after `orderByEventTime`; an operator at any depth of a chain; `WatermarkChecksum` permits a program to make the same merge.

## core-2. An operator that is removed and declared again has lost the records that waited for the watermark (redeclared_ordering_loses_records.py)

- **Class:** loss. **Promise:** UP8 and A34 (a removed operator's timers and watermark wait, so that its source's backlog is not late), RF10.
- **Symptom:** one upgrade removes an operator and its source, and a later one restores both. All 100 records that waited in `orderByEventTime` are `DROPPED`. The same window without it has all 100. The manual exempts entries whose TTL ends, but the job declares none.
- **Runs:** 2 of 2.
- **Cause:** `API/temporal/OrderingFunction.java` stores each record with a TTL of 1 ms. Storage reclaims it at the watermark of the remaining operators, which ignores the removed operator's own.
- **Neighbors (read):** `matchPattern`; the records of `joinWithin` and partial matches vanish in the same way, and nothing counts those.

## core-3. After `lower-watermark`, `matchPattern` drops all timely records of a key (pattern_after_lower_watermark.py)

- **Class:** loss. **Promise:** RF12 (only a late record is dropped), CL18.
- **Symptom:** a record that is two days ahead becomes a partial match. After the runbook's command, all 20 ascending records of that key are `DROPPED`, and 0 of 10 matches appear. That lasts until the watermark reaches the wrong time (read).
- **Runs:** 2 of 2.
- **Cause:** `API/temporal/PatternFunction.java` (`processRecord`) drops a record that is earlier than a stored partial match, and nothing removes that match.

## core-4. After `lower-watermark`, `joinWithin` misses restored records (join_after_lower_watermark.py)

- **Class:** wrong answer. **Promise:** RF11, CL18.
- **Symptom:** a key has a stored record, and gets another while the watermark is wrong. After the command, `state get` shows the first record again, but a timely partner joins it for 0 of 10 keys.
- **Runs:** 2 of 2.
- **Cause:** `API/temporal/IntervalJoinFunction.java` (`joinRecord`) replaces the expired `Extent` by that of the one late record, and later skips the scan outside it.
- **Neighbors (read):** the sequence number restarts too, so records of one key and time overwrite each other.

## core-5. A late record passes `orderByEventTime` uncounted, after a later record of its key (late_record_passes_ordering.py)

- **Class:** wrong answer. **Promise:** RF10 (records run by time; a late one is counted), A29.
- **Symptom:** while the records of time T + 1 are delivered, 20 late records of time T run after those of their keys, and `LATE` is 0. `worker.timer-rate=100` lengthens the burst, which otherwise lasts up to 600 ms.
- **Runs:** 2 of 2. With T - 1, all 20 are counted.
- **Cause:** `API/temporal/OrderingFunction.java` (`processRecord`) compares with `getWatermark()`, which is T - 1 during that burst. Windows and patterns have a check of their own for this.

## core-6. A finished job accepts further input for an operator, and drops all of it (finished_job_drops_added_input.py)

- **Class:** loss. **Promise:** UP5 (`--case=connection`), IM12 (`--case=import`). For the first case, the manual says only that existing operators keep their watermark; an import refuses the same change.
- **Symptom:** a bounded job is `FINISHED`. An upgrade adds a Kafka topic to its window, directly or through a new operator, or an import adds one to its pattern. The command exits with 0, and 100 of 100 records, a day after all earlier ones, are `DROPPED`.
- **Runs:** 3 of 3, one per case. The control ran for the first case.
- **Cause:** existing operators keep `END_OF_INPUT_MILLIS` (`JobUpdater.handleStartAttempt`). `OperatorConnections.findLateConnection` exempts that watermark. Only `TRANSFER/state/ImportedWatermarks.java` (`checkUnreadInput`) checks added sources, and it assumes that only windows drop records.
- **Neighbors (read):** a restore; `orderByEventTime` orders nothing, and each timer fires at once; an export during the last timers, whose `min_watermark` is below the end; a rollback after an upgrade has left only ended sources.

## core-7. After `lower-watermark`, a rolling window has lost its records and is complete (rolling_after_lower_watermark.py)

- **Class:** wrong answer. **Promise:** RF1, RF3, UP16. The runbook says that overwritten entries stay so, but not that `isComplete()` hides it.
- **Symptom:** a key with 40 records gets one with a wrong time, after the watermark has jumped. After the command, its window of an hour has 1 of 41 records, and `isComplete()` is true.
- **Runs:** 2 of 2.
- **Cause:** `API/rolling/KeyHistory.java` starts a new head when the stored one is expired, and derives completeness from the present watermark (cause K6).

## What held

`random_faults.py` records the input, each output with its arrival time, the checkpoints, exports and lookups. `history/` checks that record against B1 to B5, C3 to C5, C7, C12, C13, C20, A3, A8, A12, A13,
A17 to A19, A23, A24, A27, A29, LK2 to LK5 and LK9, and the script checks the recovery of B6 and C8. `checker_mutations.py`: it reported 21 of 21 alterations.

`random_temporal.py` compares ordering, timers, a join, panes, sessions, a pattern and a backfill with `temporal_model.py`, for B1, B3 to B5, A17, A19, A23, A24, RF1, RF10 to RF14, BF1, BF3, FS4, AP1, EL2, IO8, BK6, IM8 and U1.
Its `--control` also requires that five alterations are reported, which they were. It avoids the triggers of features-4 and payments-3.

| Script, seed | Job and settings | Faults and commands | Input | Result |
|---|---|---|---|---|
| `random_faults.py` 101 | Elastic, local recovery, TLS, windows | Kills, pauses, partitions, crashes; 24 attempts | 183,776 | Output, windows and 7 exports are exact. Lookups: see below. |
| `random_faults.py` 102 | Aligned, chained, transactions, bursts | 7 episodes: a kill, a pause, partitions, a wiped storage node, a killed and a paused broker, a killed gateway, added workers; 13 attempts | 244,296 | No violation; 4 exports, 3,684 looked-up keys |
| `random_temporal.py` 2 | Elastic, local recovery, TLS, hybrid source | The same faults; a backfill, a planned addition, an import, a restore, two crashes with a rescale | 232,920 | Exact |
| `random_temporal.py` 3 | Elastic, starting with 200 tasks | A rescale, a kill, two pauses | 13,485 | Exact |
| `random_temporal.py` 4 | Elastic, local recovery, bounded sources, drift | Worker faults; 6 attempts | 150,000 | Exact |
| `random_temporal.py` 5 | Chain of depth 5, hybrid source, drift | Faults on all roles; a backfill, an import, a planned addition, a restore | 60,765 | Exact |
| `random_temporal.py` 1 | Chain of depth 5, hybrid source, drift | All faults and six commands | 169,230 | Inconclusive |
| `random_storage.py` 1 | A restored job on loop devices; each read is compared with a model | 9 rounds: 12 power losses of one to three storage nodes, 7 partitions, 3 empty disks, 5 erasures | 1,080,000 | No wrong read, gap or differing replica |

- Seed 101 had 585 flags, all of lookups. The 12 that were printed fit elastic-9 and known4-16 (a shard's epoch is no listed checkpoint, and logged records are absent); the others were not examined.
  After the fix of elastic-9, the seed ran again with these features (10 attempts, 187,013 records, 4,376 looked-up keys). Output, windows and 4 exports were exact, and 434 lookups were flagged.
  A copy of the checker explained all: 432 equal the model without records that only unaligned checkpoints had covered, the oldest since 10 s. Two name the steps of a replay, which are unlisted. Both are known4-16.
- Seed 1 ran before the script avoided features-4: its second source passed the hybrid switch. 27 ordered results differed, the printed ones all at that switch, and later sums inherited that. Its backfill had no output when the run ended.
- A first run of seed 5 differed only in the rolling sums, because the test job gave its backfill no history files. The table has the run with them.

## Leads

- (read) A late record counts as `LATE` twice if `orderByEventTime` precedes a window.
- (read) `isEndOfInput()` is true for the last ordinary records of an ordered function.
- (read) An import recomputes the expiry of `ordering-records`, so a changed time function can expire them before their timers.
- Not run: hundreds of tasks in a chain or under load, unplanned additions and erasures in a recorded history, lost coordinator logs, several brokers, and power losses of coordinators.
