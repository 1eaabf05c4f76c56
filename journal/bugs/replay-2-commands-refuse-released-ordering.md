# replay-2: commands refuse a crashed job of 0.4.0 that has an ordering

**Found by** a model that tested the fix of elastic-3.

**Steps.** Run an elastic job with `matchPattern` and `joinWithin` on 0.4.0, and kill all nodes under load. With the same classes, `state get` of 0.5.0 exits with 1: "The job's code or arguments differ from those of its last workers".
A job with only `process` works. Workers of 0.5.0 replay both jobs exactly, and commands work from then on.

**Cause.** The graph fingerprint hashes the code together with all state schemas. This release has changed `ordering-sequence` and a join's extents, and has added a pattern's `tested-records`. By the code, the new text of a broadcast identity has the same effect.

**Harm.** The refusal changes nothing. But a job whose input was also replaced starts no attempt, so it cannot be exported (elastic-2).

| Rejected | Fault |
|---|---|
| Comparing only the graph's shape for a log of 0.4.0 | Other code could replay the log, which is elastic-3. |
| Hashing the stored schemas instead of the declared ones | The hash depends on the order of declaration, which the catalog loses in an upgrade. |

**Fix.** Each registration has a second fingerprint, over the states that the built-in operators declared in 0.4.0 (`ReleasedSchemas`), and without broadcast identities. A command is admitted if either equals that of the last workers.
A comparison of both releases' jars showed that sliding windows with panes were refused too.

**A wrong guess.** The second fingerprint first counted only if the checkpoint had stored none, as a sign of 0.4.0. But a coordinator that replays a log of 0.4.0 stores one.

**Tests.** `ReleasedFingerprintTest` has five values that the jars of 0.4.0 computed; four fail if the released fingerprint is computed like the current one. `CrashedJobScenarioTest.acceptsCommandWithReleasedFingerprintOfWorkers` covers the admission.
Broadcast state was only read. A [later test](../checks/disks2.md) repeated the steps on real processes.

**Cost.** A command whose code differs only by an added broadcast state is now admitted for a job without one, like any that differs only within its functions. Such a command cannot defer output for a crashed job of 0.4.0.
