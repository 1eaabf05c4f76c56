# consistency-2: one window's lateness delayed the chained operators of other branches

**Found by** a model's history checker. An operator fired none of its 59 due windows until the watermark had passed an unrelated window's lateness of an hour.

**Cause.** The operators of one depth share a watermark, which trailed by the longest output delay of the depth before.

**Fix.** `KeyedDepths` sums the delays along the graph's edges, and puts an operator deeper than each one whose input is less delayed. Consecutive depths differ by the difference of their delays.

A timer cursor per operator would avoid the further fragments, but changes the order of records and timers in each task.

**Test.** `ChainedWindowTest.delaysOnlyOperatorsThatFollowLateness`.

**Cost.** A job whose chained branches have different delays has more fragments. Each adds latency to the more delayed branches, and takes a share of the state cache. Not measured.
