# The prefix delete of a large `clear` (`2c5571ad`)

A model's independent test of the fix of [audit-3](../bugs/audit-3-clear-of-expired-elements.md), `156515bb`, on five cores of an overloaded machine, so no time limit was judged. It found no bug.

## Runs

`tests/repro/core/random_large_clears.py` clears 40 MB of keys and a small map in one record, on a worker with 128 MiB. It writes to both in that record and in later ones.
It checks point reads, the map's size, lookups, exports, and the logs for differing replicas. A power loss, pause or kill follows the clear's commit within 0.4 s; a command starts with the clear.

| Run | Beside the clears | Clears | Lookups | Result |
|---|---|---|---|---|
| Seed 1 | Power losses of one and all nodes, an empty disk, full disks, a killed worker, an export | 6 | 1,529 | Exact |
| Seed 2, `checkpoint.mode=elastic` | A savepoint, an erasure, a decommissioning, a pause, a power loss of all nodes, a killed worker | 6 | 1,860 | Exact |
| Seed 3 | Each of those | 10 | 2,797 | Exact |
| Control, with 8 MB | An export, a power loss of all nodes | 2 | 212 | Exact |
| `ClearJob` with 600 MB | From 2 s after the commit, each storage node and the worker were killed in turn, and one disk was emptied | 1 | | Exact exports without `storage-0` and without `storage-2` |
| Release 0.4.0, killed at attempt 8 of that clear | A start with this commit | 1 | | Exact; each segment log had one prefix delete |

Four earlier runs of seeds 2 and 3 ended at mistakes in the script's commands, without a violation.

- With 30 MiB free, expansions failed with `No space left on device`. Those nodes refused requests, and continued without a restart once space was added.
- Most clears cost one rollback for a burst, as in known-16.
- The segment log needs no version of its own: 0.4.0 refused to start on the upgraded directories, with `format-version=4, expected 3`.

## `TaskMemoryTest.stopsScanOfClearAtWriteLimit`

It is as strict as before. It keeps the bound of 60,000 of 100,000 scanned entries, and requires an empty collection instead of the failure that was the bug.

## Seed 1475 of `TaskPropertyTest`, with deferred timers

This is a limit of the test, like [seed 991001](../bugs/flow-4-failing-property-seeds.md). Its simulated scans take up to 60 ms and return one element, for a chain with batches of 60 timers.
The task runs about 10 callbacks per second throughout. The test is unchanged; these runs had a longer deadline, and each matched the interpreter:

| Change | Ends after, simulated |
|---|---|
| None | 2,254 s, against the deadline of 1,800 s |
| An output credit of 16 MiB instead of one byte | 3,426 s |
| Scans of up to 1 ms | 161 s |

## Only read, and untried

- Read: the order of entries in merged and split segments, retained caches, expired entries, and refused reservations.
- An expansion writes the deletes twice, as parts and as their merge, and reserves no space. For a shard that has little but such keys, that could exceed the free space of space-1.
- The task still copies the collection's cached keys. With a state cache of over 1.25 GiB, that could fail one attempt, which discards the cache.
- Untried: lists and TTLs on real processes, chained operators, elastic checkpoints with several workers, and the erasure of the cleared key itself.
