# Test of the operator's tools: mirrors, imports, upgrades and the runbook

A model that wrote none of them read the fixes after 0.4.0, and ran real processes with MirrorMaker 2 (4.4.0). The machine was overloaded, so nothing was timed. Ids start at 6, because an earlier test used the others.

| Id | Class | Promise | Symptom | Runs | In 0.4.0 |
|---|---|---|---|---|---|
| [recovery-6](../bugs/recovery-6-skip-drops-record-of-other-input.md) | loss | P1, CL17 | After an import or a restore on a mirror, the `skip` of a stored record also drops a valid one. | 2 of 2 | No |
| [recovery-7](../bugs/recovery-7-claim-of-discarded-import.md) | other | BK18 | The claim of a discarded import refuses a new job. In a unit test, it also lets an import repeat output. | 2 of 2 | By its code |
| [recovery-8](../bugs/recovery-8-import-keeps-leader-epoch.md) | crash or hang | The runbook | The import for a replaced topic leaves the job failed. | 2 of 2 | Yes, in one of those |
| [recovery-9](../bugs/recovery-9-duplicates-hide-wrong-offset.md) | wrong answer | "An offset in that file must not contradict the savepoint's hash" | It passes if the mirror has duplicates. | 2 of 2 | It checks no offset |
| [recovery-10](../bugs/recovery-10-released-backfill-ends-restore.md) | crash or hang | BK6, UP1 | After a backfill of 0.4.0, a restore with `--replace` ends in a `NullPointerException`. | 2 of 2 | No |

All are fixed by that model, as is most of the rest of [listed-5](../bugs/listed-5-mirror-repeats-records.md). Each script and its control then passed once.
The control of recovery-8 is `--case=replaced` alone, and that of recovery-10 starts on this release.

## What held

| Check | Size | Differences |
|---|---|---|
| `recovery_soak.py`: an ordering, a join, panes, sessions, a pattern and a running backfill against the model. Among its commands: 3 upgrades from 0.4.0 (1 after a crash), 3 restores on a mirror, a history, planned additions, killed and discarded restores and imports, a killed export, a rollback and a failed upgrade | 6 runs of 12,000 to 28,000 records | 0 |
| `regional_soak.py`: two brokers, a portable schedule under load, aborted records, and a MirrorMaker that is killed three times; with and without its transactions | 2 runs, 17 savepoints, 2 restores and 1 refusal of a lagging mirror | 0 |
| `deployment_from_release.py`: 0.4.0 with TLS, two jobs, a skip and a failing job; stopped and killed; then its savepoint | 2 runs, 8,830 results per job | 0 |
| `runbook_remedies.py`: expired input, a skip, lost state, three lost logs, old copies of the coordinators and of all nodes | 9 remedies in 4 runs | 0 |

One schedule ended in its first round because the broker did not answer within 8 s. Its run is not counted.

## Not tried

- An unfinished restore or import of 0.4.0 across the upgrade: three attempts to leave one behind failed.
- On a real mirror: patterns, compacted topics, bounded sources, broadcast topics, S3, and a MirrorMaker that repeats a single record. A plain producer imitated that one.
- The remedies for differing replicas, a wrong watermark, full disks and a coordinator that is lost for good.
- Read: the restore names only the first partition with duplicates, so each further one costs another read of the backlog.
- Read: a removed source has no fingerprint, so a version that declares it again cannot continue it on a mirror.
- Read: a schedule keeps the end offsets of the version that it has loaded, so the savepoints after a raised end may be refused on a mirror.
- Read: a repeated import identifies an earlier file by its name, size and time, without its directory.
