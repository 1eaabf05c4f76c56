# coordinator-5: a hot key with a custom serializer ended the coordinators

**Found by** a model's independent test of the coordinators.

**Symptom.** The leader exited with `MalformedBytesException`, and then its successor.

**Cause.** The status decodes a key with the built-in serializer of its format's name, and the metrics are built on the main loop, where an exception ends the process.

**Fix.** Such a key is shown in hexadecimal. An exception while the metrics are built is logged, since they affect no decision.

**Test.** `KeyStatusTest`.

**Cost.** None.
