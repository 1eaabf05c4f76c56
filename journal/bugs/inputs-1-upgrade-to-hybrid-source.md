# inputs-1, inputs-2: an upgrade that wrapped a file source in a `HybridSource` repeated and reordered records

**Found by** a model that tested the connectors of 0.4.0. The topic was read from offset 0, so 500 overlapping records ran twice (`hybrid_upgrade_ignores_offsets.py`).
Within the files, all tasks read at once, and 28,281 of 30,000 results were wrong (`hybrid_upgrade_reorders_files.py`).

**Cause.** The live partitions counted as partitions added to a stored source, which start at 0. The history's order was planned only for a new source.

**Fix.** A new partition whose identity no stored partition has starts at its declared first offset. While a history's boundary is pending, one task reads it if the source reports that keys may have moved.

**Test.** `StoredPositionTest.continuesStoredSourceAsOrderedHistoryBeforeLiveStartOffset`.

**Cost.** An unplanned addition to the live topic during the history also makes one task read independent files. Records that 0.4.0 has repeated stay repeated.
