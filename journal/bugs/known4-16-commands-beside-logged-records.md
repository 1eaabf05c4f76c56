# known4-16: `state get` omitted logged records, they recreated erased keys, and a skipped one could be half applied

**Found by** reading the manual of 0.4.0. All three need a logged record that keeps failing.

**Cause.** The replay had one position per log, so a failing record held back those of all keys. The commands then used the stored state as if it matched the offsets.

**Fix.**

- A replay has two passes. The first omits the failed records (the last 100) and the later ones of their keys, and is committed before the second tries those. All other keys are then exact.
- For a key that still has unapplied records, `state get` prints the offsets before the first. If two operators share the key's bytes, those are the lower ones of both.
- `state erase` reads the log during its edit, and exits with 1 if a record there can recreate an entry.

A rollback by flow control defers no key, because its marks need the records in order.

| Rejected for the erasure | Fault |
|---|---|
| Dropping the key's logged records | It loses their output, and other keys' records can still add map entries. |
| Erasing again after the replay, without the command | The coordinators would have to keep the keys. |

**The half-applied record.** A record can go to a local key, which commits and publishes, and to a remote one, which fails later. `skip` now [refuses it](known4-16-half-applied-skip.md).

**Lookups** lacked logged records too. They now [wait for those, or state on request the input that they reflect](known4-16-lookup-lacks-logged-records.md).

**Unlisted commits.** Lookups during a replay named its steps, which the history omitted (90 of 37,750 results; now 0 of 38,010).
They are listed as `REPLAYED`, and not as `COMPLETED`, so that no recovery appears to end earlier. The history now always keeps the last completed checkpoint, which a long replay would displace.
Tests: `listsReplayStepThatLookupNames` and `ClusterStateTest.keepsLastCompletedCheckpointThroughLongReplay`. Cost: a new outcome in the snapshots (version 5) and in `checkpoints`.

**Tests.** `appliesLoggedRecordsOfOtherKeysWhileOneFails` and `keepsOrderOfDeferredKeysThroughCrash` there, and `tests/repro/elastic/commands_beside_logged_records.py`.

**Cost.** A replay after a failed record reads its log twice, and takes one more commit. Acknowledgments, directives and commits have new fields (versions 5).
