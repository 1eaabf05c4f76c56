# broadcast-13 (review-8): a record with a producer's timestamp hid its key's updates

**Found by** a model's review; a tester confirmed it (`create_time_hides_updates.py`). A record from before the topic had `LogAppendTime` was 50 minutes ahead, and its key read as absent after an update.

**Cause.** The topic's present timestamp type stood for each record's.

**Fix.** Such a record is ordered by its offset, and reads before it are refused: up to its own time, the next append time or the load, whichever is first. After a record with an append time, its own time does not count. A running worker that meets one loads again, and so checks the settings.

A broker clock that was once ahead still delays later updates of its keys, equally on all workers.

**Tests.** `BroadcastScenarioTest.appliesUpdateAfterRecordWithTimeOfProducer`.

**Cost.** Reads before the conversion of a topic are refused.
