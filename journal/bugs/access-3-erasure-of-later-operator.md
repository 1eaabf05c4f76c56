# access-3: an erasure failed beside a savepoint that precedes its operator

**Found by** a model's independent test of the fixes to leaks, erasure and access.

**Symptom.** The command exited with 1, and said that the keys may remain in a savepoint that never had them. It was a regression.

**Cause.** The lookup of the key format threw for an unknown operator.

**Fix.** Such a savepoint has no match.

**Test.** `SavepointEraserTest.matchesNothingInSavepointThatPrecedesOperator`.

**Cost.** None.
