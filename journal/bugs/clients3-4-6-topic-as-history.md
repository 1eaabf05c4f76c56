# clients3-4, clients3-6: added partitions stopped a job whose history is a topic

**Found by** a model that tested the fixes after 0.4.0, from an earlier tester's lead. Both are cases of `tests/repro/inputs/composite_sources.py`.

- clients3-4 (`--case growing-history`): after an addition during the history, the job stayed `RUNNING` without 2,205 of its results. A restarted worker was refused, also after the history had ended.
- clients3-6 (`--case grown-history --planned --workers 1`): with a planned addition within the history and an idle timeout, the worker exited with a `NullPointerException`.

**Causes.** The history's reader withheld its records for an attempt with the added partition, which a `HybridSource` never reports. A new process did report it, and so renumbered the live partitions.
A preview opens all partitions beyond the next boundary, and asked the history's reader about the live ones.

**Fix.** The offset limit of a history is finite, so its reader ignores further partitions, as before any boundary. The history omits trailing partitions without an end offset.
The live partitions then have no start offset, so only a job that has their positions continues. In a preview with both kinds, the live partitions are never idle.

**Wrong guess.** Two runs with two workers missed clients3-6, probably because no task had both kinds of partitions.

**Tests.** Four tests of `TopicHistoryTest` failed without the fix. `readsToEndAfterAddition` has since taken its limit from `AlignmentPlan`, which was the same unlimited one.

**Cost.** A new job whose history's end offsets forget a partition waited until the fix of [sources-4](sources-4-forgotten-history.md).
An addition during the history starts no merge, so the history must already have its records.
