# access-4: a JSON definition error quoted the card number

**Found by** a model's independent test of the fixes to leaks, erasure and access.

**Symptom.** For a class without a creator, the value reached the command's output, the log and the Raft logs. The path of an error also had the key of a `Map.Entry`.

**Cause.** The fix of formats-16 took the messages of definition errors to describe only classes.

**Fix.** The value is cut from that message, and the key of an entry counts as data.

**Test.** `JsonErrorsTest.omitsValueFromError`.

**Cost.** None.
