# payments-6: an abandoned `add-partitions` blocked the jobs of an idle topic

**Found by** a model that tested the fraud job of 0.4.0 (`abandoned_addition_blocks_job.py`). After a killed addition to 4 partitions and a successful one to 6, the job waited for the first, which cannot be repeated.

**Cause.** Workers waited for each unconfirmed proposal until a record lay beyond it.

**Fix.** They ignore a proposal below the topic's partition count, which no command can confirm. If the topic did have that count, the addition has no boundary, and the job merges.

**Test.** `PartitionAdditionTest.ignoresProposalThatLaterAdditionHasSuperseded`.

**Cost.** None.
