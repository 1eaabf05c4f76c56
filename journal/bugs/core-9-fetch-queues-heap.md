# The fetch queues of many tasks exhausted the heap

**Found by** a model's independent test of the engine's core.

**Symptom.** A worker with 24 tasks, two topics and 384 MiB ended in a storage outage.

**Cause.** Each task and source queued 8 MiB, whatever the heap.

**Fix.** All queues of a process share a twelfth of the heap. If that limits a queue, it also limits each fetch.

**Test.** `FetchQueueTest`.

**Cost.** Smaller fetches on small heaps; not measured.
