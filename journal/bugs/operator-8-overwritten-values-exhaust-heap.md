# operator-8: clears that also overwrote a value exhausted a small heap

**Found by** a model's independent test of the operator's tools.

**Symptom.** Six records each cleared 400,000 elements and put one value of 1 MiB 28 times. A worker of 384 MiB with 8 tasks exited in 3 of 4 runs.

**Cause.** Overwritten entries were removed only once a record needed a reservation, at 32 MiB. Below that, no budget counted them.

**Fix.** They are removed from an eighth of that size. The tester's script then passed twice.

**Test.** `WriteSetTest.removesOverwrittenEntriesBeforeTheyNeedReservation`.

**Cost.** A record that writes over 4 MiB in several entries indexes them once per quarter of growth. Not measured.
