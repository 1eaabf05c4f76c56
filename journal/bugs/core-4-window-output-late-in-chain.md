# The next window dropped what a window emitted within its allowed lateness

**Found by** a model's independent test of the core. A card's only record was 5 s late. The first window emitted its result, and the second dropped that.

**Cause.** The next fragment's watermark trailed only by the delay of a window's first firing.

**Fix.** A window's output delay includes its allowed lateness. Only operators whose output reaches another keyed operator count.

**Test.** `ChainedWindowTest`

**Cost.** The operators after such a window see event time later by its lateness, and so do all others of their depth.
