# repair-1: a false run boundary revives removed values and loses live ones

**Found by** an independent test of 0.4.0 by a model (`outages_restore_removed_values.py`, `old_disk_restores_removed_values.py`).

**Symptom.** After an erasure and outages of single storage nodes, the job read and published values that it had removed, while
`status` called the repair complete. Rerun on 0.4.0, the scripts read 27 and 109 of 1,200 removed values.

**Live values were lost too.** The report only suspected that. `RunBoundaryTest.keepsLiveValuesThroughRepairsFromTwoPeers` shows it
on the old store: one replica copies from one peer after a flush without entries, and then from the other, and drops the newer run of an erased shard.

**Cause.** An erasure leaves several runs that represent one checkpoint only together. An import took a run with the id of the
peer's as proof that both replicas had the same entries up to it, and gave only that run the peer's end. The older runs kept
an end of which they had only a part, and a later import took it for a common boundary. The proof was wrong as well: after an
interrupted erasure, equal runs can have different older ones.

**Fix.**

- An import keeps the shard's own runs only up to a boundary that both replicas record, and moves all runs of that boundary together.
- An equal run id and content hash only saves the copy of that one run, which then gets the peer's boundary like any copy.
- Each flush, merge, copy and import checks that the boundaries are in order, and otherwise stops the store before its next manifest.
- A false boundary in the right order cannot be recognized. So manifest version 7 distrusts all earlier ones: on the first start,
  the runs of each shard get one boundary, its position. Protocol version 5 excludes peers that still have their old boundaries.
- A neighbor: an import kept the runs of an *unverified* replica and then marked the shard verified. It now keeps only those that the source has too.

A replica whose entries 0.4.0 has already changed is outvoted and copied anew by the scrub, whose first pass begins within 30 s of
each start. If two replicas have the same wrong entries, nothing in the cluster shows that.

**Not done.** A repair does not read the runs that it keeps to compare them with the peers': that would make each repair read the whole shard
on three nodes, and the scrub does it. Repairing only boundaries that are out of order was rejected, because the loss above leaves them in order.

**Tests.** Five of the six cases of `RunBoundaryTest` fail on the old store; the sixth guards the fix of repair-4.
`RepairModelTest` runs three replicas in virtual time through outages, interrupted erasures, power losses and flushes without
entries, and compares each repaired replica's whole content with a model. The old store fails the seeds 16, 268, 395 and 501 of
the first 1,000, each with revived values; the new one passes all. CI runs 40.

**Cost.** Store manifest 7, data directory 4, protocol 5. A replica that was behind at the upgrade copies each run that it does
not share with its peer, instead of only the newer ones. Merges that take runs from before the upgrade together with later ones
may be repeated by each replica instead of copied.
