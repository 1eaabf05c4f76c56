# After a TTL was lengthened, new late entries vanished

**Found by** a model's independent test of the features (features-7). After an upgrade from 1 hour to 30 days, no new entry with an event time 2 hours before the upgrade was readable.

**Cause.** Cells keep the expiry of the first TTL, and the state's watermark stands still for the added time, so that what had expired stays expired. A new cell below that
watermark looked like one of those. The missing fact was whether a cell was written before or after the change.

**Fix.** Such a cell stores its expiry by the current TTL, and the number of TTL changes before it (`TaggedExpiry`). Only later changes apply to it. Storage ignores the tag, and
reclaims the cell when its own, trailing watermark reaches that time. All other cells are unchanged. Joins after a higher `withAllowedLateness` use the same cells.

Rejected without building them:

- Raising the expiry to just above the standing watermark: the entry would outlive its TTL by up to the added time.
- Dropping the standing watermark: expired entries would return on the replicas that had not reclaimed them.
- A far-future expiry that storage does not understand: the cells would never be reclaimed.

Entries that 0.4.0 wrote thus stay hidden. Nothing distinguishes them from those that had expired before the upgrade.

**Test.** `LongerTtlTest.appliesCurrentTtlToLateEntriesThroughChanges` compares pages and single reads with a model through random changes and rollbacks; its four seeds failed before. `StateCatalogTest.exportsAndReclaimsLateCellOfLongerTtl`.

**Cost.** The layout of cells has version 2, which 0.4.0 refuses. A tagged cell has about 4 more bytes. Each expiry check has one more comparison; not measured. A state's TTL can change 1,023 times between two imports.
