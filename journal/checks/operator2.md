# A test of erasures, imports and the releases' data (`077dc676`)

A model that wrote none of them read the code, and ran real processes on three busy cores, so nothing was timed. The scripts are in `tests/repro/operator`. The same model wrote the fixes.

| Id | Class | Symptom | Shown | State |
|---|---|---|---|---|
| [operator2-1](../bugs/operator2-1-import-reuses-other-file.md) | wrong answer | An import through a work directory loads another file with the same name, size and time. | 1 run, and a unit test | Fixed |
| [operator2-2](../bugs/operator2-2-erasure-skips-savepoint-of-copy.md) | leak | An erasure in a copy exits with 0, and leaves the key in a named savepoint. | 1 run, and an end-to-end test | Fixed |
| [operator2-3](../bugs/operator2-3-status-waits-for-rewritten-savepoint.md) | other | The status waits for a savepoint that has been rewritten. | 1 run of each case, and the soak | Partly open |
| [operator2-4](../bugs/operator2-4-former-name-keeps-erased-key.md) | leak | An erasure omits savepoints of the job's former name. | 1 run of each case, and unit tests | Fixed |
| [operator2-5](../bugs/operator2-5-purge-waits-for-aborted-epochs.md) | hang | An erasure after a crash waits until its timeout. | 2 runs, and 1 on 0.4.0 | Fixed |

Each script's control passed once, and so did each fixed case with its fix. A further run of operator2-4 is not counted: its erasure found no leading coordinator.

## What held

| Check | Size | Differences |
|---|---|---|
| `data_from_release.py`: the directory, savepoint and export of each release; values, maps, lists, reductions, timers, a TTL and sliding windows; then an erasure from the directory and savepoint. The classes of 0.4.0 ran unchanged. | 1 run each for `9f84fc2`, `fe25251d`, `621df609` and `11bd7881`; about 1,620 entries and 10,500 results | 0 |
| `panes_from_release.py`, cases `savepoint` and `crash` | 17,737 results | 0 |
| `unfinished_work_from_release.py`: 0.4.0 is killed with an incomplete erasure, savepoint and restore | 1 run, 3,188 entries | 0 |
| `erasure_soak.py`: seed 1; with the first four fixes, seed 2 (slow copies); with all, seed 3 (elastic) | 17 erasures, 9 restores, 4 imports, 6 rotations, 9 replaced nodes and 18 killed commands | 0 |
| `deployment_from_release.py --case=crash` and `deployment_soak.py`, with the fixes | 5,050 and 20,322 results per job | 0 |
| From a fresh clone, with other ports and a private Maven repository: `./keylane demo`, the tutorial, `examples/scoring/run`, `examples/nexmark/run 300000`, the jobs `merchants`, `features` and `fraud`, and `lookup.py` | 1 run each | 0 |

## Leads

- Read: a job that moves to another name by an export without `job_instance_id` has no link to its predecessor's savepoints. Nor has one whose restored savepoint 0.4.0 has forgotten.
- Read: `--map` on a removed map whose keys are not strings needs Base64 keys, which the operator's own format may refuse.
- Read: a schedule in a copy of a cluster takes the original's savepoints in the same parent for its own.
- Not run: the releases' data with joins, patterns, sessions, rolling state or object storage; `data_from_release.py --case=crash`; erasures of large shards or on a nearly full disk; conversions on NFS or a mounted bucket.
