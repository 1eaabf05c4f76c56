# seeds-5 and seeds-6: two simulated runs made no progress (open)

**Found by** a run of 100,000 new simulations at `4234d591`. A seed replays only on its commit.

- seeds-5 is seed 6020879 of `RandomRun.runSeed`. A new job, created while a storage node was added and another lost, stayed `STARTING`. Its worker never began the triggered epoch 1. The stall repeats.
- seeds-6 is seed 6090868 of `RandomRun.runStoreSeed`. It timed out while waiting for the end of its faults, and was not replayed.

Neither cause is known, no fix was tried, and neither has an expected-failure test.
