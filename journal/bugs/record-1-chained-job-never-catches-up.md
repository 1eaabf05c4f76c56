# record-1: a chained job whose hot key makes fast calls never caught up

**Found by** a model's independent test with recorded histories. Release 0.2.0 has it too.

**Symptom.** One key had 5% of 4,000 records/s, and each of them made a call that returned at once. After a pause of 3 s, the job ran at 2,600 records/s and its backlog grew without end. `status` named no slow key.

**Cause.** A key's first calls count as slow until four are measured, which bounds its queue at 6. That bound also cut the flow's growth limit. In a chained job the queue empties in each epoch, and the growth limit regains
only a quarter per checkpoint, so each epoch cut it again.

**Fix.** The presumed bound still pauses the input, but only a measured duration cuts the growth limit.

**Rejected.** Remembering a key's rate across epochs: at 6 records per epoch it is never measured, and a remembered rate admits a burst if the service has become slow.

**Test.** `SlowKeyScenarioTest.drainsBacklogOfChainedJobWhoseHotKeyMakesFastCalls`: 26 to 34 s of simulated time without the fix, and 1.3 s with it.

**Cost.** None known.
