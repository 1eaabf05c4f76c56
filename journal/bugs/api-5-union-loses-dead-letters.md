# A step after a union lost its dead letters

**Found by** a model's independent test of the job API. `scored.union(bypassed).map(f)` restarted without end for a bypassed record. The other order gave a dead letter.

**Cause.** Each step had one receiver for all records: that of the union's first input.

**Fix.** `Pipeline` builds the steps after a union once per `DeadLetterScope`, which follows the record's path. An input without a tag uses the earliest declared one of the other inputs.

**Test.** `DeadLetterTest.coversStepAfterUnionByThePathOfEachRecord`

**Cost.** None per record.
