# Windows, processing time and idleness

## Windows

Windows use only the public keyed API.

| Question | Decision |
|---|---|
| Sliding windows: an accumulator per window, or per slide and a merge when firing | Per window. It needs no `merge` and keeps the order of records, but costs size / slide writes per record. |
| Full contents: a list per window, or counted map entries | Counted entries. The records are then read by key, mostly from the cache, and removed without a scan. |
| Sessions: one value with all sessions of a key, or a map by start | Both: the latest session in a value, the others in a map. While the watermark trails, as it does for a file, a key can have thousands of open sessions, and one value would be quadratic. With the map alone (commit f1ad5a0), each cold record and timer was a scan: 22 us of worker CPU and 23 us of storage CPU per record on 10 million keys, the worst of all operations. With the value it is 6 and 10 us, though on cores that were less contended. |
| Moving a session's timer with each record | No. The old timer fires, finds the session longer, and sets the new one. |

The first design had a fault. All tumbling windows end at the same millisecond t, so their timers spread over several
checkpoints while records see the watermark t - 1. A late record of a key whose window had already fired would open the
window again, and it would fire twice. Each timer now stores its time in a value that expires at t, and a record reads that
value only if the watermark is exactly 1 ms below one of its windows' limits.

## Timer quota

The quota of an epoch grew only with the event-time timers that records set. Processing-time timers, cleanup timers and
moved session timers were not counted, so above the base quota they fired more slowly than they were set, without end.
They now raise the quota of the next epoch. Raising the current one would let a burst of periodic timers pay for itself.

## Processing-time timers

A second timer service with a cursor was the obvious design. But these timers have no position in the order of records, so a
timer is an ordinary state entry, and the loaded queue is only a hint. A due timer joins its key's queue like a record,
reads its own entry, and deletes it with its other effects. A deleted timer, a duplicate and the epoch cut then need no
code of their own. The price is one read per timer, usually cached.

A timer first cost 12 to 13 us of worker CPU. The profile had 39% in one hash lookup: the timers of all shards have the same
prefix, and the hash left out the shard. It now costs 7 us. Most of the rest is sorted maps, which the event-time timers
avoid with an unsorted log.

## Idleness

Dropping an idle partition from the minimum is not enough. If all partitions become idle and the earliest does so last,
the watermark stays at that partition's, and the last windows never fire. Idle watermarks are therefore encoded above all
active ones and in reverse order, so the exchange's plain minimum yields the latest. A second field in each message would
have been cleaner, and would have cost every job.

## Panes and session timers

A `MergeableFunction` over more than eight slides now adds each record to one pane, and merges them as a queue of two stacks. Rolling state would have needed less
code, but it expires by TTL, and a window's allowed lateness may change.

While the watermark trails, most session timers belong to an earlier session, and each needed a scan. Their tags now have the session's start. Before that, 3 million payments of 200,000 cards cost
67 us each in sessions and 28 us in tumbling windows (`benchmarks/features`, single profiled runs on shared cores).
