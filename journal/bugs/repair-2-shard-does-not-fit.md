# repair-2: a node gets a shard that does not fit

**Found by** an independent test of 0.4.0 by a model (`large_shard_fills_new_node.py`).

**Symptom.** A shard of 155 MiB was sent to a node with 100 MiB. Its store failed every 2 to 3 s, with all its other replicas, and the move never ended.

**Cause.** Free space was planned in the weights that balance the nodes. Those count each small shard as 16 MiB and round down, so
the large shard beside 63 tiny ones was expected to take 19 MiB, although its nodes reported its size.

**Fix.** Space is planned in bytes, for moves and for replacements of lost replicas. A shard counts with its largest reported size.
The shards below the reporting threshold share the remaining stored bytes, up to that threshold each.

**Test.** `PlacementPlannerTest.movesLargeShardBesideSmallOnesOnlyIfItsReportedSizeFits`.

**Cost.** None. Shards below 16 MiB still count with their mean, and the moves of several jobs to one node do not reserve space against each other.
