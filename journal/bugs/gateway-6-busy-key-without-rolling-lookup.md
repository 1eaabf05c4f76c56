# A busy key's rolling state could not be looked up

**Found by** a model's independent test of the gateway (gateway-6): 37 of 40 lookups got 503 on a healthy cluster.

**Cause.** The gateway read each tree node separately, and began again if the head had changed. A tree whose levels took longer than a checkpoint interval never succeeded.

**Fix.** A query can name further pages, which the storage node reads at the same checkpoint. Each read of a key repeats all nodes that it has needed so far, so no read is wasted, and the last one
alone gives the result. While the key changes, new pages double in size, which overtakes a window that moves to later leaves.

Accepting nodes of a later checkpoint if the tree had only grown was rejected unbuilt: one record out of order would again force a new start.

**Test.** `RollingLookupsTest.readsBusyKeyAtOneCheckpoint` failed before, with 3 and with 500 records between two reads.

**Cost.** A new field in the lookup protocol. A key that needs a tree of depth `d` reads its upper nodes up to `d` times; not measured. Each of up to 24 reads still has its own `gateway.timeout`.
