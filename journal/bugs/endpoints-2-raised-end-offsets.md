# endpoints-2: an ended partition was not read after its end offset was raised

**Found by** a model that tested the connectors of 0.4.0 (`raised_end_offsets.py`). After an upgrade that raised or removed `endAtOffsets`, one partition stayed at 100 of 200 records, with a lag of 0.

**Cause.** A checkpoint stored that the partition had ended, and nothing compared that with the end that the next version declares.

**Fix.** A source declares an `OffsetRange` with each partition, and workers register it. `PositionPlanner` reopens an ended partition whose declared end exceeds its offset, with its final watermark.
Each attempt passes there, so restores and imports are covered, and so is a job that 0.4.0 has left in this state. The range is part of `PartitionOffset` and no new method of `Source`, because an existing wrapper would not forward that.

**Test.** `StoredPositionTest.reopensOnlyEndedPartitionsWhoseEndIsRaised`, `KafkaSourceTest.declaresRangeThatIsIndependentOfStartPosition`.

**Cost.** The ended partition did not hold the watermark, so its further records can be late, like those of an added source. Its first fetch does not check the leader epoch, since the stored one may be that of discarded records.
