# features-3, endpoints-5: a `HybridSource` reversed moved keys

**Found by** two models that tested 0.4.0 (`hybrid_reverses_moved_keys.py`, `hybrid_source_ignores_former_counts.py`): 91 of 200 keys ran a later record first, even with `setFormerPartitionCounts`.

**Cause.** The wrapper never asked the live source whether keys may have moved, and the history's boundary led straight to the present count.

**Fix.** If they may have, that boundary leads to one live partition, which stands for unknown counts, so a merge follows. Workers can disagree on a sample, so the lowest count of a boundary holds, and a passed boundary
replaces only the counts before it. An import that starts beyond the history passes that boundary too. The history now also gets its alignment, and reports its boundaries, key movement and outages; a `KafkaSource` as history failed without the first.

**Rejected.** Forwarding `discoverKeyMovement` alone merges the history instead of the topic.

**Test.** `SourceWrapperTest` runs each wrapper through each method of `Source`, and fails for a new method. `AlignmentTest.keepsMergeIfLaterWorkerNamesHigherCountForSameBoundary`.

**Cost.** A hybrid job samples its topic at each worker's start, and merges like any new job.
