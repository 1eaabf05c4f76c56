# known-14, known-21: stalls of 13, 26 and 54 s were never explained

**Found by** a model's benchmark and fault runs; see `headline.md` and `run-copies.md`.

**Open.** The cause is unknown, and no reproduction or fix has been tried. Two of the stalls also stopped the load generator, which suggests the host.

**Test.** None: no deterministic case is known.
