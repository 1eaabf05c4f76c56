# Damage in the store, and the store in the simulation

## Problem

One flipped bit in a run directory, the manifest or `node.identity` moved a node's whole store aside, on the disk that its replacement
needed. The simulation used an in-memory store, so it could not have found the bug that `a6d14a4` fixed.

## Damage

- **A run that cannot be opened damages its shard.** The next manifest would list only the intact runs, and a restart would then serve a shard with a
  hole. Keeping the old reference is unsafe too: a copy of the same run has the same salt, and may be written to the same address. So the manifest gets a
  reference that never opens.
- **Rolling the shard back** to the runs before the damaged one was considered and not built. Most bytes, and so most damage, are in the oldest runs.
- **Two manifests** are each replaced by a rename, for three syncs per commit instead of two. Overwriting them in place would need two, but a killed
  process followed by a power loss could tear both.
- **An unreadable sector** was a disk failure, after which the node reopened the store forever. It now counts as corruption.
- **Any two corruptions** in the life of a process moved the store aside. Now only two consecutive failed openings do.
- A store without a manifest loses its data file unless four times its size is free. A directory without an identity may belong to
  another cluster, so in that case the node refuses to start.

## Simulation

Real threads that pass a token would have kept the blocking code. Steps were chosen, because pacing needs them too. A caller that must wait runs steps of
random tasks at once, so no message arrives during such a wait, and races within a step are left to the threaded tests.

The first version, with the 40 steps of the other random runs, **did not find `a6d14a4` in 1,000 seeds**. With 120 steps and a power loss every twelfth step,
it did within a few hundred. Repair no longer creates runs with a common end, so starting nodes rewrite their shards in that layout.

**It found a fault in run copies**, in a few of several thousand seeds. A replica copied a run that the producer had merged at a later watermark. After a restart,
it was at its own earlier position without entries that are live there, which a snapshot of that checkpoint would have lacked. Each page now names the latest expiry time
that the producer has reclaimed in the shard, and a replica that has not flushed that watermark does the work itself. The value is not stored in the run, because a
partition that expires whole leaves no run, but widens the span of the next.

The replay check found that a sampling counter in a thread-local reader leaked between stores.
