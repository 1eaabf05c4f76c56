# coordinator-6 (stress-7): a replaced worker that resumed displaced its successor

**Found by** two models' independent tests, of the coordinators and under stress.

**Symptom.** Two processes of one name closed each other's connections, and the job restarted up to 22 times a minute.

**Cause.** The leader ignored the replaced process only while its successor counted as alive, which those disconnects ended, and never refused it.

**Fix.** The replaced process gets the name back only if its successor is silent for the whole timeout. It is refused, and exits, once the successor has been heard after it.
Refusing it at once would be wrong: a delayed registration can make a dead process the current one, and the only running process would exit.

**Test.** `MembershipTest.refusesReplacedProcessThatKeepsRunning`.

**Cost.** None measured.

Storage processes have [their own rule](storage-9-two-processes-with-one-name.md).
