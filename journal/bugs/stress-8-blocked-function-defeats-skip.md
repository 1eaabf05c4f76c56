# stress-8: after a function blocked, no later attempt ran

**Found by** a model's independent stress test.

**Symptom.** `skip` exited with 0, and the job stayed `STARTING`.

**Cause.** The tasks of an attempt start once the earlier ones have closed, and that wait had no timeout.

**Fix.** A worker whose tasks have not closed after 45 s exits with the cause, so that the others take its tasks and a supervisor restarts it.
Interrupting the thread would not end a loop, and a second thread would share the blocked one's caches.

**Test.** `WorkerTest.exitsIfTaskDoesNotEndAfterItsAttempt`.

**Cost.** A function that blocks for over 45 s at the end of an attempt ends its worker, even if it would have returned.
