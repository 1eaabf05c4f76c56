# known4-16: `skip` confirmed an elastic record whose other effects were published

**Found by** reading the manual of 0.4.0. `tests/repro/elastic/skip_keeps_committed_effect.py` shows it on that release: `skip` exits with 0, and the record has output.

**Cause.** A record can go to a key of the worker that reads it, or directly to a sink, and also to a key of another worker. The first effect is published before the second fails.
Nothing recorded that a logged record has other effects, so `skip` treated it like one without any.

## One promise must yield

No implementation keeps all of these:

1. *Independence*, the purpose of elastic checkpoints: for up to 2 s, a worker's output does not wait for another worker's records.
2. *Finality* (P3): published output is never withdrawn.
3. *Progress*: a plain `skip` passes each record that keeps failing.
4. *Atomicity*: a skipped record has no effect in any operator.

Worker A reads a record r, and sends it to its key a, which emits o, and to a key b of worker B. The function of b throws if a service answers "no", which takes 1 s.
Until the answer, a run with "yes" equals one with "no". By 1, the first publishes o before the answer, so the second does too, and by 2 it stays. Then 3 contradicts 4.

An earlier version of this entry called that a proof that no fix exists, and gave up 4, which is the wrong answer. A [second reader](../checks/bursts.md) showed that giving up 1 is a fix. So is giving up 3.

| Give up | Result |
|---|---|
| 1: align each epoch that has a record with several effects | Measured, and not kept. Each payment of the fraud job has two effects, as do the records of `SlowMachinesScenarioTest`, so that is each epoch with input. The experiment therefore aligned all epochs of jobs with two keyed operators; detection per epoch was not built. It failed 10 of the 13 simulated cases that were run. A paused worker stopped all output, and no lost worker's tasks moved. With 50 stalling workers, input stayed uncommitted for a mean of 1,207 ms (limit: 300). One slow worker delayed the median partition by 1,440 ms (limit: 200). That removes the mode for its main job, and `checkpoint.mode=aligned` already offers it. |
| 1, only for records that may be skipped | Any record may fail, and nothing tells which before its last effect has run. |
| 3, only for a record with a committed effect | **Chosen.** It extends a rule of the released runbook: a record that a checkpoint has applied is refused. |

## Fix

- Each task counts the effects of each source record, and ends its exchange log of an epoch with those counts (`EffectCounts`).
- `skip` compares the count with the unapplied records in the log. If they are equal, it removes all effects. Otherwise it changes nothing, and names how many are committed.
- The job then passes the record with a corrected version, with dead letters, or with `skip --keep-committed-effects`, which states what stays.
- The leader had also accepted a logged record because it had failed, which concerns only one effect. That now needs the same consent. A request with an outdated log version waits for the next failure, so that the command's retry finds a log that no longer changes.

**Tests.** `LoggedRecordScenarioTest.refusesSkipOfRecordWithCommittedEffect`, `skipsAllEffectsOfRecordWhileLogHasAll`, `skipsOnlyUnappliedEffectOnRequest` and the script.
The random simulation compares each logged record's count with the model. Without the counting, the first test failed, and so did five of six seeds.
With it, 1,000 elastic seeds and 200 with local recovery passed. On real processes, a record that 0.4.0 had logged was refused after the upgrade, and then skipped with the option.

**Cost.**

- A partly applied record stops the job until the operator chooses a remedy. In the fraud job, that is most logged records that fail: a card is usually a key of the worker that reads it.
- A log of 0.4.0 has no counts, so each skip of its records needs the option. `POST /skip` cannot read the log, and needs `keeps_committed_effects=true` for a logged record.
- A log grows by 3 bytes per task and epoch, and by about 8 for each series of consecutive records with the same count above one. The CPU time of the counting was not measured.

**Not covered.** A logged record's event time may already have raised the watermark. The list of skipped records does not say which have kept effects.
