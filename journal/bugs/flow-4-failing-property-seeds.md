# Four seeds of `TaskPropertyTest` failed

**Found by** models that ran new seeds after fixes of flow control. No seed had a wrong answer.

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 773188 | `OverloadException` | A key had 211 records, for the reason in the next row, and 56 timers. The detector counted both, although a rollback cannot shorten a queue of timers. | Only records count. |
| 991093, 991228 | `OverloadException` | The harness has no input windows. The task's limit was 5 and 1 records, but other tasks had sent it 470 and 524. | The harness restarts, as a worker would: only behind an exchange, and once per keyed fragment. |
| 991001 | No end within 30 simulated minutes | 2,806 timers and 329 records, with a budget of five pending ones, and scans of up to 60 ms that return one element each. It commits output throughout, and now ends after 29 minutes. | The limit stays. The test now also fails after 5 minutes without a callback or committed output. |

**Test.** `TaskPropertyTest.matchesSynchronousInterpreterWithSlowKey` runs the four seeds, and only it accepts a rollback. A first version accepted one in every seed, and had no total limit; a review restored both checks. `BackpressureScenarioTest.doesNotRollBackForLateTimersOfOneRecord` fails if timers count.

**Later seeds.** 424 and 679 failed like 991093, because the harness lacked input windows. From seed 300 on, it now runs the worker's `InputWindows` and `OutputCredits`, and accepts no rollback. The two seeds also run without windows, in `needsNoRollbackWithInputWindows`.

**Second reader.** Another model found the change as strict. Seeds 0 to 299 keep their harness and accept no rollback. `412490c8` made map ranges a variant, so the two seeds need that variant for their original programs:
without windows each still rolls back once, and with them neither does. The harness delivers grants at once, unlike a network; `BackpressureScenarioTest` covers real workers, and has the remaining rollback as known-16.
