# The operator's tools (0.4.0, `11bd7881`)

Find N has the id `operator-N`. All scripts share `harness.py` and the jobs in `java/`; `deployment.py` runs a deployment with `--config`. Some need more:

| Scripts | Need |
|---|---|
| `mirror_maker_*` | `MIRROR_MAKER_CLASS_PATH`: the Maven artifacts `org.apache.kafka:connect-mirror` and `connect-runtime` (4.4.0) with their dependencies |
| `seaweedfs_soak.py` | `WEED_COMMAND` (SeaweedFS 4.18) and `curl` |
| `panes_from_release.py` | `KEYLANE_RELEASE_COMMAND`: the `keylane` of `621df609` |
| `full_*`, `oversized_restore.py` | The right to mount a tmpfs |

Unless a path is given, a file is in `tools/keylane-transfer/src/main/java/io/keylane/transfer`.

## 1. With `--config`, a command gives the job of `--job` another job's arguments (import_gets_other_jobs_ttl.py, other_job_gets_configured_arguments.py)

- **Class:** loss.
- **Promise:** BK8, BK14; `adding-nodes.md` ("Start workers with another `worker.job` or `worker.job-name`", "`--job NAME` selects it in other commands"); `deployment.md` ("One file can serve all nodes of a machine").
- **Trigger:** The file names the job `ledger`. The workers of a second job get their settings by `--set`. No fault.
  - a. `state import --job audit` exits with 0, and applies the TTL of `ledger`'s arguments (1 hour instead of 30 days). 49 of 50 imported entries are lost.
  - b. `savepoint restore --job audit` checks `ledger`'s output topic. It exits with 0 where it must refuse. The restored job is then `FAILED` on the original's claim, so nothing was repeated.
  - c. `--case=name`: if the second job differs by `worker.job-name`, `state get`, `state erase` and `cluster upgrade` fail with "No job is named 'eu'".
- **Runs:** a: 2 of 2. b: 2 of 2. c: 1 of 1, with three commands. The controls give the command a file with the second job's settings.
- **Cause:** `loadJob` and `findCodeName` of `tools/keylane-cli/.../ClusterTarget.java` take `--job` as a class's name, and always use the file's `worker.job-arguments`.
- **Same mistake elsewhere (read):** each caller of `loadJob`: the gateway, `--portable`, the check of `cluster upgrade`, and the replay of an elastic job's log. The file's `worker.confirmed-removals` apply to the other job too.

## 2. With MirrorMaker 2 as the manual sets it up, a restored job applies aborted records (mirror_maker_applies_aborted_records.py)

- **Class:** wrong answer.
- **Promise:** step 1 of "Recovery in another region"; the Kafka source reads only committed records.
- **Trigger:** Two brokers and a real MirrorMaker 2 with `exactly.once.source.support=enabled`, the only setting that the manual names. A producer aborts five transactions after the savepoint. No fault.
  MirrorMaker reads with `read_uncommitted`, and commits those records in the mirror. The restored job stores and publishes all five; the original has none.
- **Runs:** 2 of 2. The control, with `primary.consumer.isolation.level=read_committed`, passed.
- **Cause:** `docs/operations/backup.md` omits that setting, and its conditions for a mirror do not exclude aborted records. The script adds the setting once that page names it.
- **Same mistake elsewhere (read):** an aborted record with the timestamp of a fingerprint makes the restore refuse. A mirror of a broadcast topic has its aborted rules too.

## 3. After a job has moved to another name, an erasure omits the cluster's earlier savepoints (renamed_job_keeps_erased_key.py)

- **Class:** leak.
- **Promise:** BK22; `backup.md` ("rewrites each savepoint that the cluster has written or restored").
- **Trigger:** `savepoint create --stop`, `cluster delete-job`, and a restore under another `worker.job-name` in the same cluster. `state erase` exits with 0 and names nothing, but an earlier savepoint
  has the key. The coordinators still store its location, but `savepoint list --job OLD` is refused. No fault.
- **Runs:** 2 of 2. The control, which keeps the name, passed.
- **Cause:** `listLocations` of `runtime/keylane-coordinator/.../SavepointRegistry.java` selects by the present name and instance, and does not follow the instance of a restored savepoint.
- **Same mistake elsewhere (read):** an import under another name; "last byte gone" of `--no-wait`. No command lists, forgets or erases the savepoints of a deleted job.

## 4. An interrupted increment in a directory keeps erased entries after "last byte gone" (interrupted_increment_keeps_erased_runs.py)

- **Class:** leak.
- **Promise:** ER4.
- **Trigger:** `state erase --no-wait` has purged the nodes. `savepoint create --base` is killed, and the base is deleted. `status` shows the erasure as complete, while the listed increment has
  hard links to all runs from before the erasure. `storage.repair-rate` only lengthens the copy.
- **Runs:** 2 of 2. The control, without the kill, passed.
- **Cause:** `savepoint/BaseRuns.java` links all runs of the base, and `ErasureScheduler.advancePurge` fixes the list of savepoints at the purge. erasure-4 is the same mistake in S3.
- **Same mistake elsewhere (read):** an increment that fails on a full disk, or still runs; one that starts while a waiting erasure rewrites other savepoints than its base.

## 5. A second job ends the first one's scheduled savepoints (second_job_ends_schedule.py)

- **Class:** other broken promise.
- **Promise:** SP8, SP9.
- **Trigger:** `savepoint schedule --config FILE --interval` runs without `--job`, as in the manual, and the file names the job. A worker of a second job starts. Each further round fails
  with "job='' must be one of [audit, ledger]". The process keeps running, so no supervisor notices.
- **Runs:** 2 of 2. The control, with `--job`, passed.
- **Cause:** `tools/keylane-cli/.../ScheduleCommand.java` sends no job name in any round, unless `--portable` has loaded the job.
- **Same mistake elsewhere (read):** a second job that appears during any long command. If the file's job is absent, `savepoint create --stop`, `cluster stop` and `state lower-watermark` act on the cluster's one other job.

## 6. The runs of a failed round keep the backup disk full (full_backup_disk_blocks_schedule.py)

- **Class:** other broken promise.
- **Promise:** SP9, BK5.
- **Trigger:** The disk holds 2.6 savepoints, and the schedule has `--keep 1`. Another file makes one round fail, and is deleted. The nodes have replaced their runs meanwhile; the script hastens that with an erasure.
  Each further round fails with "No space left on device".
- **Runs:** 2 of 2. The control, without that file, passed.
- **Cause:** `savepoint/SavepointDirectory.java` deletes the runs of earlier attempts only after the manifest.
- **Same mistake elsewhere (read):** rounds that fail for any other reason add runs each minute. So do failed erasures, and `BucketUpdate` under a quota.

## 7. After a restart of a local cluster, the state commands refuse a further job (stopped_further_job_refuses_commands.py)

- **Class:** other broken promise.
- **Promise:** BK1.
- **Trigger:** `cluster add-job`, `cluster stop` and `cluster start`. `status` shows the further job as `STOPPED`, but `state export` and `state erase` say "--job='audit' must be one of [ledger]".
- **Runs:** 2 of 2. The control, before the start, passed.
- **Cause:** `tools/keylane-launcher/.../ClusterPlan.java` keeps that job's class path but not its workers, from which `LocalCluster.findWorker` takes the arguments.
- **Same mistake elsewhere (read):** a job whose workers were all decommissioned; `state get`, `state import` and `savepoint restore`.

## What held

| Check | Size | Differences |
|---|---|---|
| `seaweedfs_soak.py`: multipart uploads with errors 500 and 503, lost responses (also of completions), a killed command and a killed node; an erasure, an increment, a restore and deletions under those request faults | 1 run; 8 rounds, 8 verifications; no object or upload remained | 0 |
| `panes_from_release.py`: four sliding windows of 0.3.0 continue as panes, with late records and a killed worker | 2 runs (directory, export), 17,537 results | 0 |
| MirrorMaker 2 with `read_committed`, with default names, and with all topics under their own names | 2 runs | 0 |
| `full_disk_sweep.py`: an erasure, an export and a conversion with 0 to 70 MiB free, and an import of the result | 1 run, 15 commands | 0 |
| `oversized_restore.py`: a restore fills all three storage nodes under load, and is discarded | 2 runs | 0 |
| `deployment_soak.py`: two jobs with TLS under load, through schedules, erasures, an added and a decommissioned node, a restore, an import and `cluster restart --exec` | 1 run, 61,922 results per job, 10 killed or paused nodes | 0 |

## Leads

- Seen: on a full disk, an erasure ends with the stack trace of a `StoreException`. `edit/SavepointErasures.java` does not catch that, so by the code it neither rewrites nor names the later savepoints (ER7).
- Seen twice: a restore that does not fit had not failed when it was ended after 70 to 100 s. It had copied 1.5 GB for 0.36 GB of replicas, and stalled the running job.
  In the one run that looked, the data files were still about 30 MiB larger two minutes after `discard-import`; `lsm-store.md` permits that.
- Seen: an erasure in both shards of a savepoint of 28 MiB failed with 45 MiB free beside it, a need that no document states.
- Read: an unfinished import blocks `cluster decommission`, and `StorageAdmin.describeWait` does not name it.
- Read: `savepoint delete` of a savepoint at the root of a volume deletes its files, then fails, and leaves it listed.
- Read: an import identifies a file by its name, size and time, without its directory (`load/LineChunks.java`).
- Not run: the cases `savepoint` and `crash` of `panes_from_release.py`, `--case=import` of `oversized_restore.py`, a killed MirrorMaker, an unfinished restore of 0.3.0, and MinIO.
