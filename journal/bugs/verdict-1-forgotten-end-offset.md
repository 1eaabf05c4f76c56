# verdict-1: a wrapped bounded topic silently omitted a partition that its end offsets forgot

**Found by** a model, as second reader of the refusal that the fix of [endpoints-7](endpoints-7-bounded-source.md) moved from `KafkaSource` to the coordinators. It was read in the code and shown in unit tests, not on real processes.

**Symptom.** `endAtOffsets` must name each partition. In two cases a job finished without an error, and without a record of the partition that it lacked:

1. The topic is the live source of a `HybridSource`. By its code, 0.4.0 has this too.
2. The job's own wrapper creates each `PartitionOffset` anew, with the constructors of 0.4.0, which have no range. The fix of endpoints-7 caused this.

**Cause.** Only the ranges of `discoverPartitions` had `UNDECLARED_END`. A hybrid source calls `listPartitions`, which gave such a partition the end 0, as if the job had omitted it on purpose.

**Fix.** Both methods report `UNDECLARED_END`. The partition also has no start offset, which a wrapper usually keeps: a new job then waits, and the worker's log names the partition. An existing job needs no start offset.

**Second fix.** Behind a wrapper that drops ranges, a later version that forgot a partition still ended it at its stored offset, because its start offset equaled any unknown one.
It is now `PartitionOffset.UNDECLARED_END_OFFSET`, from which each constructor restores the undeclared end. `BoundedTopicTest.marksPartitionWithoutEndOffsetBehindWrapperThatDropsRanges` failed without that.
`StoredPositionTest.refusesForgottenPartitionOfNewVersionBehindWrapperThatDropsRanges` replaces the expected failure. Neither runs real processes.

**Third fix.** A wrapper that also replaces the start offset passes on only the partition's number and identity. But each wrapper must forward `setAlignment`, and the worker knows what it has registered.
`ReaderAlignment.permitsUndeclaredEnd` is true only for a partition that the worker registered with `UNDECLARED_END`, so that the coordinators have decided, or that was added after the worker's start.
For any other partition without an end offset, `KafkaSource.openReader` stops the job before the partition can end. A second model's review of the second fix found only variants of this case: a wrapper that caps or shifts the offset.
`BoundedTopicTest.refusesReaderOfPartitionWhoseUndeclaredEndWasHidden` replaces the expected failure, since the coordinators cannot see this case. `tests/repro/inputs/wrapper_hides_forgotten_partition.py` runs it on real processes.

Behind such a wrapper, a worker that starts after an addition and before the added partition has ended stops the job too, until `endAtOffsets` names it. Release 0.4.0 refused each worker after an addition.

**Wrong guess.** A first version passed the unknown offset to the sampler of moved keys too. By the code, a restarted worker could then report other boundaries for a hybrid source than its peers.

**Tests.** `BoundedTopicTest.marksPartitionWithoutEndOffsetInHybridSource` and `givesNewJobNoStartInPartitionWithoutEndOffset` failed before the fix. `startsAfterAddition` now opens its reader at offset 0, as the coordinators do.

**Cost.** A worker that starts after an addition to a bounded topic logs one warning, and repeats its lookup of start offsets at the discovery interval.
