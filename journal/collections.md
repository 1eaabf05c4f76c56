# Lists, pages and aggregates

## Problem

The write-back cache is a hash table, and storage shows only committed state. An ordered read must merge a scan with the
task's uncommitted writes and the record's own, and give the same page whatever the storage timing. The fraud job uses
maps by key only, and must not pay for an ordered index.

## List addressing

| Option | Verdict |
|---|---|
| A header entry with the first and next index | Rejected. Reads would be cached point reads, but each append must read the header. |
| A position from the epoch and a counter of the task | Chosen. A key's epochs never decrease, and committed entries are below the next attempt's first epoch, so the append is blind. The price: a restore that restarts the epochs must renumber the positions. |

## Ordered view of uncommitted writes

| Option | Verdict |
|---|---|
| Index all map writes | Rejected: a tree insertion for each write of a job that never iterates. |
| `withIteration()` on the declaration | Rejected: a switch that users must learn from an error. |
| Start to index a state at its first ordered read, from the cache's uncommitted entries | Chosen. Other states cost one array lookup per write. |

A first sketch let a page be short when earlier records had deleted what was prefetched. That makes results depend on
timing, so a page now has exactly the requested size, and the owner of the key scans again if it must. Scans use the
checkpoint before the last as their floor, so that they never wait for a replica to apply one.

Each scanned range stays cached and receives later writes, so a busy key scans once. The reader takes its entries when a
page arrives, before any eviction; pinning instead would not make progress with a one-byte budget.

## One hook for all waits

Pages, `clear`, `add` and external calls all need "do this when the record owns its key, then continue". They share one
callback, `DeferredWork`, that takes the position of the function's next callback. The executor did not change, and a
record without such a request allocates nothing for it.

`add` was first sketched as a handle that the body opens. Two handles of one state in a record would lose an update, so
the engine instead reuses the record's earlier read, or makes one.

`clear` writes one delete per entry. A range delete would be constant, but every store path (memtable, runs, merges,
repair) would have to know it.

## Ranges and seeks

A view had one loaded range, a first scan started at the collection's start, and each scan read at least 128 entries. Four seeks per record
into one large map therefore replaced that range four times: 160 s for 2.7 million records of 2,000 cards. A view now has any number of
ranges. A scan starts at the requested key, reads 16 entries, and doubles only when it continues the same range.

| Descending scans | Verdict |
|---|---|
| Reverse cursors for memtables, blocks, runs and their merge | Rejected: a second copy of each, and blocks share key prefixes, so they decode only forwards. |
| A forward scan that keeps its last entries | Rejected: the latest entry of a large map would cost the whole map. |
| Bisect the key space with forward scans | Rejected: eight probes of all runs per byte of a common prefix. |
| Take a start key from the indexes, and merge forwards from there | Chosen (`TailScanner`). A first pass finds the page's start without loading values. |

The deletes of `removeRange` are ordinary writes. Only `clear` can be a prefix in the hash cache.

## Memory

Pages were at first outside the budget for pending records, so thousands of keys could each hold a large list. A page now
counts with the average size of a scan while that is in flight, and with its entries afterwards.

## Measurements

`benchmarks/state-types` on 16 cores that other work shared, so only large differences count. Worker CPU per record:

| Change | `map-page`, 1,000 keys | `map-page`, 10 million keys |
|---|---|---|
| First version | 5.8 us | 13.6 us |
| Murmur instead of `ByteBuffer.hashCode`, and a second-chance queue instead of an access-ordered map | 2.6 us | 7.7 us |

The profile showed 7% in `equals` of the views' keys: the polynomial hash maps eight-byte numbers to few values. The two
changes were not timed apart. A later run on 8 other cores gave 3.8 and 8.6 us, so the gain is between 35% and 55%.

A cold page still costs several times a cold value. A scan is one message each way, has no filter, and makes the memtable
sort its additions (66% of the Java samples of a storage node). Batching scans like reads is the next step.
