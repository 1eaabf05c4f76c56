# endpoints-7, endpoints-11, features-10, endpoints-10, cases-6: bounded Kafka sources

**Found by** three models that tested 0.4.0.

- endpoints-7: after an unplanned addition, a source with one ended partition restarted without end (`bounded_source_added_partition.py`).
- endpoints-11: retention beyond a partition's end offset failed the job (`bounded_source_retention_after_end.py`).
- features-10, endpoints-10, cases-6: `setMaxWatermarkDrift` paused no partition (`bounded_topic_ignores_drift.py`, `bounded_source_ignores_drift.py`).

**Cause.** Only `BoundedReader`, a wrapper, knew the end offsets. The readers below it fetched and required records beyond them, and the merge required every partition. The wrapper also answered `isPaused` without asking the task.

**Fix.** The start of each partition carries its end to the Kafka readers, also in a backfill. They stop there as at a boundary, and a missing offset beyond it is no failure.
In a merge, an ended partition takes part without input, so partitions no longer have to end together. `isPaused` is forwarded.

That still refused a worker that started after an addition, because the source cannot tell an added partition from a forgotten one. It now reports such a partition with `OffsetRange.UNDECLARED_END`, and the coordinators decide.
They admit the worker if the partition has ended, or if the same version has had an attempt and has read nothing of it. A new job, source or version that lacks a partition is refused as before.

**What remains.** A merge pauses only when all its partitions are ahead, because it must keep their order.

**Tests.** `BoundedTopicTest`, `StoredPositionTest`, and `tests/repro/inputs/worker_restart_after_changed_topics.py`.

**Cost.** A source that wraps a bounded one must keep the ranges or the start offsets of its partitions, or an addition can still [stop its job](verdict-1-forgotten-end-offset.md).
