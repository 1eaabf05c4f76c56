# Each epoch in flight used the credit of a later operator again

**Found by** a model, while it looked for the cause of an `OutOfMemoryError`: in one of four runs on overloaded cores, 2,000 records that each made a chained operator write 400 KB had ended a worker with 512 MiB.
That run's log was not kept, and twelve later runs passed. So this cause fits the symptom, but is not proved to be the same.

**Cause.** Sources get the credit of the last exchange, but records use it only when the operator before it has drained their epoch. While that operator lagged, each of up to eight epochs got the same credit.
The last operator then received them one by one, so its unfinished records never looked like a burst, and nothing was rolled back. The first fragment also got its credit back between a barrier and the sending of that epoch.

**Fix.** `FragmentCredits` counts the epochs that have not passed the next fragment, and allows them twice the credit in all. `SourcePolling` counts an epoch's records until it is sent.

The reuse had hidden a slow start: the estimate of an operator's output per record began at 1 with the weight of 64 records. A job whose first operator emits nothing at first, such as a window, then read 8 records per checkpoint for over 70 checkpoints.
The initial estimate now has the weight of one record (`BackpressureScenarioTest.raisesCreditWithinFewCheckpointsIfChainedOperatorGetsNoRecords`).

**Test.** `LargeValueScenarioTest.boundsMemoryOfChainedOperatorBehindSlowOperator`. With calls of 400 ms in the first operator, one task's cache held 1.44 times the budget of the whole worker; now it holds 0.4 times that.

**Cost.** In simulated time, 480 such records take 42 s instead of 16 s, and 5.5 s instead of 4.5 s with calls that return at once. A million cheap records took 11.6 s instead of 10.5 s on a local cluster (one run each, on a busy machine).
