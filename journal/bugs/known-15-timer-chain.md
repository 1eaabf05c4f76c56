# A timer that keeps setting its successor blocks checkpoints

**Found by** a model's review of the journal, and shown by a model's test with recorded histories: a chain of 10 million timers below the watermark left 50 s without a checkpoint.

There are two cases.

**The chain follows a jump of the watermark: fixed.** Each successor is above the watermark that its predecessor sees. `TimerLookahead` limits how far the cursor leads such a chain, but only counted timers, and
allowed 1,024 per step. With a call of 100 ms in each, a periodic timer left 14 s without a checkpoint in simulated time. The lookahead now also shrinks when more than four successive timers of a chain have waited for a
call or a dependent read. Its minimum is still 1 s of event time, so a slow timer with a period of a few milliseconds runs that second in one epoch.
Test: `BackpressureScenarioTest.completesCheckpointsDuringChainOfSlowTimers`.

**The chain starts below the watermark: no fix keeps the promises.** A late record sets a timer at or below the watermark W, and each timer sets the next one there.

1. Such a timer fires before the key's next record. So the whole chain, of any length, precedes that record.
2. A checkpoint holds exactly the effect of the input up to its offsets. So a checkpoint whose offsets include that record includes the whole chain.
3. The source may have emitted that record, and the barrier behind it, before the first timer runs. Nothing is known of the chain then.
4. A rollback could exclude the next record, but not the chain. A checkpoint with the late record and watermark W has no unfired timer at or below W: recovery, rescaling and exports rely on that. One without the late record
   makes no progress in its partition.

So some checkpoint waits for the whole chain. The chain is part of the cost of one record, like a loop in its function. Refusing chains above some length would fail jobs that are only slow.
Records of other keys keep running meanwhile, but their output waits. A function avoids the chain by setting the successor above `getWatermark()`.

**Failed attempt.** Each successor of a timer that had waited joined the open epoch instead of its predecessor's. Checkpoints then kept completing, but 12 of 40 seeds of `TaskPropertyTest` broke P4:
a checkpoint held a timer below its watermark, or a later timer or record ran before it.

`BackpressureScenarioTest.failsToCompleteCheckpointsDuringChainOfLateTimers` is the expected failure, and also checks that nothing is rolled back.
A second model checked the argument, and found no gap: even a rollback that excludes the next record holds that record's partition until the chain ends. The limit is now an assumption in `guarantees.md`.
