# A flatMap with a large fan-out ended the worker at each start

**Found by** a model's independent test of the core with a recorded history. Each record became 10,000 keyed records, and a backlog of a few hundred exhausted the heap.

**Cause.** The budgets count keyed records, and were checked only between polls of up to 128 source records.

**Fix.** `PollBudget` counts the keyed records and the output of a poll. Above 1 MiB, `SourceOutput.isFull` tells the reader to end it, which both connectors do. A reader that does not ask gets as many records as fitted in its previous poll.

An estimate alone was rejected, since the first large records after cheap ones would still arrive in one poll. That remains so for a custom reader that does not ask.

**Tests.** `FanOutTest`, and `endsPollWhenOutputIsFull` or `endsMergingPollWhenOutputIsFull` for each reader.

**Cost.** One check per record; not measured on its own.
