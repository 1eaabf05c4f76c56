# known-14, known-21: stalls of 13, 26 and 54 s were never explained

**Found by** a model's benchmark and fault runs; see `headline.md` and `run-copies.md`. No files of these runs remain, so **no cause is proven for any of them**.

| Stall | Evidence | Matches |
|---|---|---|
| 13 s and 54 s | The checker's producer was delayed just as long. It depends only on the broker and the machine. In the run with 54 s, the virtual cores waited 96 s for the host. | Nothing in Keylane. That the input itself was late is measured; whether the broker, the disk or the host delayed it is a guess. |
| 26 s | A `chaos` run, while a wiped node copied shards for 60 s | Three defects, each proven to exist and each fixed. Which one it was is a guess. |

The three defects:

1. An import blocked the apply thread for 3 s per shard, so that node served no reads. A fault of a second replica then stops the job. Fixed in `a6d14a4`.
2. The sources of such a copy wait for the flush of each snapshot, and [a takeover's reads waited behind that](known-41-savepoint-gap.md).
3. `keylane chaos` [logged the time after the end of its input as a gap](known-41-savepoint-gap.md).

**Test.** None for the stalls themselves: no deterministic case is known.

**After 0.4.0.** None recurred in [an hour of soaks](../checks/long-checks-chaos.md): each gap of over 13 s had a lost quorum, an upgrade, or a crash of all nodes, brokers or workers in its episode.
No wiped or corrupted storage node caused one by itself, although their copies took up to 52 s.
