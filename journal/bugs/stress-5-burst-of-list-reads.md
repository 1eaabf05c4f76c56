# A burst of list reads exhausted the worker's heap

**Found by** a model's independent stress test. After 300,000 cheap records, 100 records each read a list of 10 MiB, and a worker with 384 MiB ended with `OutOfMemoryError`, also after a restart.

The cause, fix, test and cost are those of [the burst of `readAll` on maps](history-4-burst-of-page-reads.md).
