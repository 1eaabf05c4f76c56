# known4-32, known4-33, known4-35: checks that 0.4.0 loosened, and a second reading of later ones

**Found by** a model's review of the test history. Another model, which wrote none of the changes, restored them. No restored check failed on the product; the reading found [verdict-1](verdict-1-forgotten-end-offset.md).

| Id | Loosened check | Now |
|---|---|---|
| known4-32 | The aligned pause test ended with the pause. | `SlowMachinesScenarioTest.pausesNoSenderWhileOneWorkerIsPaused` also observes the catch-up and the next second, after pauses of 1 and 1.4 s. |
| known4-33 | `PlanningTest` no longer required equal key group counts, nor bounded a worker's load. | Each worker has at most the documented 1.5 times the mean. Four more cases, whose partitions cannot move with their key groups, have the original assertion. |
| known4-33 | `CheckpointIntervalTest` expects 30 instead of 50 ms. | Unchanged: it is still exact, for a rule that was [removed on purpose](../slow-worker-handovers.md#the-overload-rule-of-the-interval). The cost is known4-19. |
| known4-35 | An error could hide among progress lines. | The expected text must be in the at most three other lines. |
| known4-35 | `ReleasedDataIT` accepted an empty tag on any session timer. | Only on one that a release before 0.4.0 can have set |
| known4-35 | The paging test paused all workers. | `ElasticScenarioTest.omitsAndRepeatsNoCheckpointWhileHistoryGrowsBetweenPages` does not. |

**The limit of known4-32 cannot cover the catch-up.** It is 200 unread records, or 50 ms. With aligned epochs, the other workers had at most 28 during a pause. Afterwards their threads run the held records, and they had 576 after a pause of 1 s
and 1,036 after 1.5 s, for 0.2 and 0.4 s. The test bounds that by the CPU time of the pause's input, 20% of it, and then applies the original limit again. A lower peak would be speed work.

The changelog's "up to 2 s" was false: after a pause of 1.9 s, the failure timeout of 1.5 s had started a new attempt, and 6,617 records were unread.

## Tests that the fixes after 0.4.0 changed

| Test | Reading |
|---|---|
| `BucketUpdateTest.verifyOnlySavepoint` | Slightly weaker: it ignored any number of the new sharing markers, so their leak would pass. It now permits one. |
| `REPLAYED` in the lookup checkers | As strict. `LookupChecker` compares such a commit with the model and its offsets, like a completed one; a declined or unlisted one still fails. `CheckpointOffsets` changed only a comment. |
| `UnpublishedEpochTest` | Weaker: it ran for 240 instead of 1,000 s, which hid that the former bound of 4,200 epochs no longer holds. It runs for 1,000 s again, and has the new rule's bound of 4,520. That rule admits ten times as many epochs beyond the limit: about 11,000 in a week, which by the fix's 130 bytes is 0.7 GB for 500 tasks (computed). |
| The moved refusal in `StoredPositionTest` | As strict for a plain source: a new job, a new version and an added partition are each refused. It lost the case of a wrapped source, verdict-1. |
| recovery-6 | Sound. Both directions assert the exact output, on whole simulated clusters. |
| recovery-7 | Sound. The worker's test has the control of a claim that was not discarded. |
| recovery-8 | Sound. It covers each edit with and without the hash, but only the header: the broker's part is in `runbook_remedies.py`. |
| recovery-9 | Sound. The wrong offset is refused and the right one accepted, with and without fingerprints. |
| recovery-10 | Sound. It also asserts the format check that the bug skipped. |

The tests of recovery-6 to -10 were read, and not run against the code before their fixes.
