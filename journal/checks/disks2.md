# A test of the fixes to the store, the purge, relayed notices and commands for jobs of 0.4.0

A model that wrote none of these fixes tested 2f670cdf on three busy cores, for about 25 minutes. It found no loss and no wrong answer.

| Find | Class | Caused by |
|---|---|---|
| [disks2-1](../bugs/disks2-1-released-built-in-state-refused.md) | A needless refusal | 83bef62b |
| [disks2-2](../bugs/disks2-2-reservation-starves-manifest-copy.md) | A store that never opens | 2b7a5568 |
| [disks2-3](../bugs/disks2-3-upgrade-on-full-disk.md) | A node that does not start | The raised version of the data directory |
| [disks2-4](../bugs/disks2-4-erasure-idles-after-publication.md) | A delay of 60 s | c8b0785b |

The first three showed on a build that was 20 minutes older than that commit, because the tester had copied a stale directory. Their unit tests failed on the commit itself.

## Run on real processes

| Fix | Run | Result |
|---|---|---|
| 2b7a5568 | `upgrade_on_full_disk.py` with 0 to 32 KiB free, and its control | Two finds; 0, 4, 8 and 16 KiB pass after the fixes |
| | `random_small_disks.py --seed 41 --reserved-percent 0`, after the fixes: 6 full disks and power losses | Passed, at offset 232,906 |
| b8217aaf | Values of 4,000 bytes from 0.4.0, then writes, the repair of an empty disk, a scrub, an increment of 0.4.0's savepoint, and its restore | No difference |
| 136c5e78 | `erasure_waits_for_aborted_epochs.py`; `erasure_beside_unpublished_output.py` twice | Each of 1,109 and 704 results was published once; one find |
| 252dc703 | `commands_after_release_crash.py`: a command replayed the log of a job with each built-in operator | The output equals the model's. `--stop` showed one find, and passes after its fix. |
| | With TLS, a gateway is paused while entries expire, and resumes without a leader; aligned and elastic, also with a killed storage node | 180 right answers. In the 4 rounds of 9 in which it answered 503, the worker was paused after the coordinators, so a checkpoint could be in progress. |

## Only read

- 136c5e78 deletes no unpublished epoch: a committed segment that precedes a shard's commit has no higher epoch than that commit, since each attempt starts above the commits of the last.
- b8217aaf can count one large value once per newer run. That causes at most one early merge, which removes the value. Merges were not counted.
- The reserved files hold only zeros or a manifest. 62c212df and 0ca4436f showed no fault.

## Changed tests

- `random_operations.py` still compares each row exactly. Its one change of meaning expires an entry by the TTL of that moment, as the manual says. Seed 731 was not repeated.
- `EarlierRunFormat` removes exactly the new field. The final check of `random_bursts.py` requires the count of all samples, and no repeated one.
- The two lookup tests keep their assertions. With relayed notices, neither covers a reader that is cut off from the coordinators of a running job.

## Leads

- `PositionPlanner.mayOmitPartition` compares only this release's fingerprint. It would refuse the first worker of a bounded job of 0.4.0 with an ordering, if its topic has gained a partition.
- A crashed job of 0.4.0 with broadcast state; a gateway on a finished job of 0.4.0; full disks with XFS or Btrfs.
