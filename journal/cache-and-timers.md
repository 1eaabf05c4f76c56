# The write-back cache and the timer order

## Cache layout

Problem: the main job creates about 2.8 cache entries per event, and each lives for seconds. As objects (entry, key
array, value array) they are the worst case for a generational collector, and about 100 bytes of each are overhead.

| Option | Verdict |
|---|---|
| A hash map of entry objects with a version list per epoch | Not built. Estimated 8 surviving objects per event. |
| Entries appended to 64 KiB pages, a `long[]` index, FIFO eviction with copy-forward on a hit | Chosen. No object per entry. Versions of different epochs coexist without extra structure, and staging is a copy of bytes. |

Each state now has its own sequence of pages ([record-path](record-path.md)).

Pinning is per page and by epoch: whatever is touched stays until the *newest* epoch of that moment has completed. The
first draft pinned a write by its own epoch. That is wrong: a record of epoch 5 blindly writes an entry that a record of
epoch 6 is already fetching, checkpoint 5 completes, the page is evicted, and the slow response restores the old value.

A fetched cell does not enter the cache on arrival, only when its last reader finishes without overwriting it. Most
reads are followed by a write, so this halves the bytes that pass through the cache.

## Timers against pending records

Problem: a record that is still waiting for its reads may set a timer that the watermark has already passed. Putting
due timers into the key's FIFO queue at the advance would run that timer after later records, or out of time order.

Chosen: each record carries the timer cursor of its arrival, and each key has a sorted set of due timers beside its
queue. The next item is the first due timer if it is below the first record's cursor. This is the synchronous order by
construction. A timer's body runs when it becomes due, not when it is loaded: that costs one read latency per drain, as
a record does, and keeps loaded timers at about 100 bytes.

Fired timers are deleted explicitly (about 0.1 writes per event in the main job). Storing only the cursor would save
those, but needs a cursor per key group after rescaling.

Known limit: an advance cannot be undone, so a timer that keeps setting its successor below the watermark runs the
whole chain in one epoch.

## Chains of timers

A timer that is set below the cursor runs in the current epoch. After a watermark jump of a day, 500 keys with a timer
each second would have produced 43 million callbacks before the next checkpoint. The quota did not help, because the cursor
had already passed all loaded timers.

Holding the cursor until each timer has finished would cost a round trip per distinct time. A fixed lead of 1 s would
need a week to cross a year behind a busy key. So the lead over the oldest unfinished work doubles while a step sets
few due timers, and halves otherwise. The counts per watermark that this needs also give the watermark latency metric.
