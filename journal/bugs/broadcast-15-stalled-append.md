# broadcast-15 (known4-3): a stalled append gave two answers for one time

**Found by** the author of the feature, as a limit; a tester confirmed it (`stalled_append_changes_answer.py`). While the broker's disk stalled for 4 s, a read gave 100; the same read later gave 200.

**Cause.** A broker assigns the time before it writes the batch. The end offset excludes such a batch, but the worker took it as proof that no earlier time could follow.

**Fix.** Both steps hold the lock of the log. `ListOffsets` does not take it, but `DescribeProducers` does, as the bytecode of `UnifiedLog` in Kafka 4.4.0 shows. `AppendBarrier` sends that request to each leader before the query, so reads wait for the write. The test holds the real lock, and fails if a later broker stops taking it.

**Tests.** `KafkaBroadcastSourceTest.confirmsNoEndOffsetDuringAppend`.

**Cost.** One more request per leader, worker and state every 100 ms. During a stall, each occupies a request thread of the broker.
