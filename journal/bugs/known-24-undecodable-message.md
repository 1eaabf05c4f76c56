# known-24: an undecodable message stalled the exchange for good

**Found by** a model's review of the journal; no run has shown it.

**Symptom.** By the code, the receiver would drop all later frames of that worker, and no checkpoint would complete.

**Cause.** A channel counts such a message as delivered, so that it is not replayed without end. The exchange repeats frames only after a session reset.

**Fix.** The channel tells its handler, and a worker that has lost a frame fails its attempt, which restarts. Failing at any gap would be wrong, since frames that are sent during a session reset arrive before the repeated ones.

**Test.** `WorkerTest.failsAttemptThatHasLostFrame`. It calls the handler directly.

**Cost.** None.
