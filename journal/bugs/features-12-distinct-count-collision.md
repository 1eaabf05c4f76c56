# The exact distinct count of two merchants was 1

**Found by** a model's independent test of the features (features-12). The names `merchant-0` to `merchant-99999` had 26 colliding pairs.

**Cause.** Up to 64 items were stored as the sketch's hash tokens, which have about 27.6 bits of entropy.

**Fix.** An item also keeps 31 further bits of its hash. By calculation, a window of 64 items then has a collision with a probability below 10^-14. Storing the items themselves was rejected: their size has no bound, and state would hold names that it now only hashes.

The partials of 0.4.0 have another tag, and are still read. Such a token equals any item with that token, so nothing counts twice, and a collision that is stored already remains until it leaves the window.

**Test.** `SketchesTest.countsItemsWithOneHashTokenSeparately` and `countsItemOnceWithReleasedPartial`. **Cost.** 8 instead of 4 bytes per item, up to 64 items per partial.
