# The last fixes of the round

A model that wrote none of them tested commit 91e2fa91 on four cores; later runs had the fixes of its finds. It found a deadlock ([fixes3-1](../bugs/fixes3-1-budgets-deadlock-with-job-locks.md)) and a delayed erasure
([fixes3-2](../bugs/fixes3-2-unconfirmed-pin-delays-erasure.md)). This round's fixes caused both. It found no loss or wrong answer. No tester has tried the two new fixes.

| Fix | Run, with scripts of `tests/repro` | Result |
|---|---|---|
| flow-9 | `large_records_under_shared_lock.py`, three cases; afterwards 100 MB per record on eight threads and 384 MiB, and `random_bursts.py --seed 33 --tasks 8 --faults` | fixes3-1; then passed |
| The 503 of copies-2 | `commands_during_storage_pause.py`: six commands | fixes3-2. The erasure took 52 s, and 13 s after the fix. The script does not check that time. |
| disks2-1 | `commands_after_release_crash.py`, seed 7, and seed 11 with `--stop` | Passed |
| disks2-2, -3 | `upgrade_on_full_disk.py 0 4 8 12 20 28`; a whole cluster of 0.4.0 with 0, 4 and 8 KiB free, which then processed input; `random_small_disks.py --seed 31`; `random_storage.py 303 150` | Passed |
| disks2-4 | `erasure_beside_unpublished_output.py`, twice | Passed |
| bursts-1 | `commands_after_bounded_addition.py` with 16 steps: two additions, two skips, an erasure and a restore | Passed |
| chaos-1 | `keylane chaos --seed 303 --tls`: 21 partitions and 5 kills | Passed |
| chaos-3 | `scrub_after_outage.py`; the case `flipped_bits` | Passed. 0.4.0 fails the script. |
| dashboard-13 | `incidents_during_backoff.py`: four kills, a SIGTERM, two changes of the leader, an upgrade | One incident per kill |
| lookups-3 | `random_lookup_faults.py --seed 303` | Passed, but it does not aim at the read budget |

**Only read:** chaos-2, dashboard-14, and the formula of verdict-2, which gives about 92 MB after a week for 64 and for 500 tasks.

**Proofs.** That of [edges-1](../bugs/edges-1-delayed-batch-in-recreated-topic.md) holds. That of [known-17](../bugs/known-17-marker-at-producer-id-change.md) had a wrong step, so it is a known issue again.

**Untried leads**

- The gateway on an ordering or join of 0.4.0.
- A directory without `node.identity.copy` on a full disk still needs space for that file.
- A store of 0.4.0 with differing manifests, and space for only one.
- `cluster upgrade` of a job that keeps failing, to the same version, took about two minutes. Its output was not examined.
- The expiry of a transactional id after an omitted marker.
