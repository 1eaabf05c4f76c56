# jobs-1: a chained job with one key read a few records per checkpoint

**Found by** a model's independent test of the job API. It is a regression of the backpressure between chained operators.

**Symptom.** A window over one key, followed by a second window, read about 30 records/s, and `status` said "Healthy".

**Cause.** A task limits its sources by the credit of the second exchange, divided by the output per input of its own part of the first operator. A task without an active key never measured that ratio, and kept the initial 1.
The second operator got no input, so its credit never grew.

**Fix.** Each barrier carries the bytes that its worker has sent in the epoch. A task that has had under 64 records moves its ratio halfway to that of the whole job.

**Rejected.** Letting an unmeasured ratio decay removes the backpressure when another task's key feeds a slow operator. Sharing the ratio within a worker fails if the key is on another one.

**Tests.** `BackpressureScenarioTest.raisesCreditWithinFewCheckpointsIfOneKeyEmitsNothingToChainedOperator` needed 668 checkpoints without the fix, and allows 30. `throttlesSourceIfOneKeyFeedsSlowChainedOperator` guards the other direction.

**Cost.** One more number in each frame of the exchange.
