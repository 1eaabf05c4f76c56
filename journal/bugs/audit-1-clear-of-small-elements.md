# `clear` of a long list ended the worker at each start

**Found by** a model's independent test of the limits: 3 million longs with a heap of 384 MiB, or 12 million with the default one.

**Cause, fix, test and cost.** Those of [the large `clear`](flow-7-large-clear-exhausts-heap.md), which was found as a lead at the same time. Both cases now run without a restart.
