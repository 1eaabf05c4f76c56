# A record that set one timer many times failed, or became a dead letter

**Found by** a model's independent test of the engine, as a lead from the code, and as jobs-3 by a model's independent test of the job API.

**How it showed.** In a task's test, 20,000 calls of `setTimer` for one timer exceeded the limit on entries of a small heap in each attempt. With a tag of 16 kB they exceeded 256 MiB, and the valid record became a dead letter.

**Cause.** The write set removed overwritten entries before it applied a limit, but not overwritten timer changes.

**Fix.** The same pass keeps only the last change of each timer. It sorts them, because a set of their keys would double their memory. The order of changes to different timers has no effect.

**Test.** `TaskMemoryTest.countsRepeatedTimerChangeOnce`.

**Cost.** A sort of the timer changes of a record above 32 MiB or at a limit. Not measured.
