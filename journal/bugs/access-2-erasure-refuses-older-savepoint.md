# access-2: an erasure could not rewrite a savepoint after a change of state

**Found by** a model's independent test of the fixes to leaks, erasure and access.

**Symptom.** After two upgrades that replaced a field, or after a new TTL, `state erase` exited with 1, and the key stayed in the savepoint.

**Cause.** It required that the job can read every value of the savepoint, but needs only the key format of one operator.

**Fix.** It checks only that.

**Test.** `SavepointEraserTest.erasesFromSavepointWhoseValuesJobCannotRead`.

**Cost.** None.
