# Dead letters that nothing consumed were dropped

**Found by** a model's review of the known issues. 40 records reached no output, with only a count and a warning.

**Fix.** `JobGraph.buildGraph` refuses each node whose dead letters reach no sink or keyed operator. The check is per node, since one tag may serve several operators, and since `getSideOutput` on a later step receives nothing.

Accepting any consumer was rejected: `getSideOutput(tag).map(...)` without `writeTo` loses the same records.

**Test.** `DeadLetterTest.refusesDeadLettersThatReachNoSink`

**Cost.** A job that only logs or discards its dead letters must end that branch with a sink.
