# known4-16: no fix removes all effects of a skipped elastic record

**Found by** reading the manual of 0.4.0. `LoggedRecordScenarioTest.failsToRemoveCommittedEffectOfSkippedRecord` shows it. **Open.**

**Claim.** No implementation keeps all of these:

1. *Independence*, the purpose of elastic checkpoints: for up to 2 s, a worker's output does not wait for another worker's records.
2. *Finality* (P3): published output is never withdrawn.
3. *Progress*: `skip` passes a record that fails each time.
4. *Atomicity*: a skipped record has no effect in any operator.

**Proof.** Worker A reads a record r. The job sends it to a key a of A, whose function emits o, and to a key b of B. The function of b calls a service, which answers after 1 s. The function throws if the answer is "no".
Take two runs with the same input, code, state and timing. In run Y the service always answers "yes", and in run N always "no".

- Before the first answer, the runs are identical at each node. That holds wherever b's function runs, so neither moving b nor running it speculatively on A distinguishes them sooner.
- In Y, nothing fails, so o must be published. By 1, that does not wait for B's record, so it happens before the answer.
- So in N, o is published before the answer too, and by 2 it stays.
- In N, r fails each time. By 3, `skip` passes it. Then o is an effect of a skipped record, which contradicts 4.

The same holds if o goes directly to a sink, or if a belongs to a third worker. It uses no property of the exchange log.

| Give up | Result |
|---|---|
| 1 | Each effect of a record with several waits for all of them. By P1, so do the later records of its keys. For a job with two keyed operators, such as the fraud job, that is every record: `checkpoint.mode=aligned`, the default, which keeps 2 to 4. |
| 2 | A destination cannot take back what its readers have seen. |
| 3 | The refusal removes no effect, and the job stays stopped until its code changes. |
| 4 | Today's choice. The applied effects are correct results of the record, as after a dead letter in one operator, and `skip` says that some may be committed. |

Undoing only a's state would not help: o and the output of a's later records, which depend on that state, are published.
A record with one effect is skipped completely in each mode.
