# Scrub

**Problem.** Two of three replicas rarely read their blocks, so damage would first show during a rebuild. Nothing compared
replicas: the run copy bug that `a6d14a4` fixed was found only by reading the code.

**Options** (reasoned; only the last was built)

| Option | Verdict |
|---|---|
| A running hash per shard, updated with each segment | It hashes what was written, not what the store returns, so it misses exactly the bugs of merges and copies. |
| The coordinator pins a checkpoint for a pass | A pin holds the runs of all shards. A pass over 2 TB takes days, so the disk would double. |
| Compare run checksums | Replicas that merged on their own have different runs with equal entries. |
| One replica per shard names an epoch, and each opens a snapshot of that shard only | Chosen. No Raft entry, and at most six snapshots per node. |

The digest is a CRC32C with the entry count and size. It guards against accidents, and SHA-256 would cost more than the scan
on processors without its instructions.

A divergent replica is replaced only if two others agree. With two replicas there is no way to tell which is right, so the
scrub waits for the third.

The simulation runs the scrub every 500 ms and fails if it ever reports a difference. That checks the scrub for false alarms,
and the store for real ones.

**Open risks.** Progress is not stored: a node that restarts more often than a pass takes covers its shards only by chance, from a
random start. With run copies, a wrong merge can reach two or three replicas, and then wins or goes unnoticed.

**A planted entry reached all replicas.** The chaos case `divergent_replica` adds an entry to eight shards of a stopped node. The scrub
repaired five. For the other three, that node produced the runs, and both peers had copied a merge with the entry before the scrub arrived.

| Option | Verdict |
|---|---|
| Copy no merges from a restarted node until its shard is scrubbed | Triples the merges for a week at 2 TB, and covers only restarts. |
| Merge locally whenever the inputs differ | The outputs then differ too, so one local flush would end all sharing of that data. |
| **Compare the entries whenever the inputs differ** | Kept. It reads but does not write, and afterwards the runs are identical again. |

With it, the peers refused merges of exactly those three shards, and the scrub repaired all eight. That run's final comparison with the model
did not finish in its small heap.

A tombstone that only one side has needs a lookup in the older runs. The first version made all of them, 16,384 keys to a read epoch. On a node
without memory for filters, an epoch then stayed open for seconds, which is the likely cause of heaps that flushed memtables exhausted.
Only the first four lookups that pass a filter are made now, so a wrong tombstone can still spread.

**Small shards.** One shard per poll of 500 ms limited a pass, whatever the rate. The chaos case `flipped_bits` exceeded its four
minutes with 1,024 shards, and was wrongly cut to 96; it has the default count again. A shorter poll would not do, because each
comparison also waits for an epoch 200 ms ahead. So a batch of shards shares that wait. At first its size doubled while batches took at most 4 s.
That was unfair on real processes: the initiators share one rate, so all saw the same duration and kept their ratio, 1,961 comparisons against 413.
The size now follows the bytes that the previous batch's shards have cost. In `ScrubTest`, 1,023 shards take under 15 s instead of 170 s or more.
