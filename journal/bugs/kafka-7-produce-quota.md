# Under a produce quota, the same transaction timed out without end

**Found by** a model's independent test of the Kafka connector. With a backlog and a quota below 8 MiB per `transaction.timeout.ms`, Kafka aborted each transaction, and each takeover cut the same one again.

**Fix.** The writer tells the publisher how large the next publication may be. `TransactionSizeLimit` starts at 256 KiB, or at 16 KiB if the takeover has found aborted output. It allows twice
the size of a transaction that took less than a quarter of the timeout, and half the size of one that took more than half of it. The engine's 8 MiB remain the maximum.

**Failed attempt.** At first only an abort introduced a limit. At 40,000 bytes/s the job then committed nothing for two minutes: the broker accepts a burst of any size and delays later requests in
proportion, so the first large transaction also made the next attempt's small one time out. With doubling from the start, a burst exceeds the broker's allowance by a factor of two at most.

**Tests.** `RepeatedTakeoverTest.limitsTransactionsAfterAbortAndDoublesLimitWhileTheyAreFast` and `PublisherTest.cutsPublicationsAndTakeoversAtWritersLimit`.

**Cost.** A writer needs five publications to reach 8 MiB, or nine after an abort. The time was not measured.
