# operator-4: a paused worker still resumed a stopped job

**Found by** a model's independent test of the fix of admin-3.

**Symptom.** A worker was paused while the others got SIGTERM, or while it waited to resume a stopped job. `savepoint create --stop` succeeded. When the worker continued, the job ran, and the savepoint's restore was refused.

**Cause.** The halt of a job whose workers had left exempted all former workers, for the sake of excluded ones. A stop of a stopped job committed a new halt only for a live worker.

**Fix.** That halt exempts former workers only if an excluded one is alive, and lists the silent ones that have had an assignment. An operator's stop commits a new halt unless the current one covers all processes that the leader knows, and all former workers. It keeps the processes that the current halt lists.
A process that has had no assignment, and that first registers with the leader after the stop, counts as new.

**Test.** `ReturningWorkerTest`.

**Cost.** A job whose last live worker has left needs a new process, even if a paused one returns.
