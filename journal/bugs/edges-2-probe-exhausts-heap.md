# A probe of a derived field ended every worker

**Found by** a model's independent test of the connectors and codecs. A setter passed its argument to `ensureCapacity`, and valid input without that field caused an `OutOfMemoryError`.

**Cause.** The fix of [values-5](values-5-lossy-setter.md) called setters with numbers up to 2^62.

**Fix.** [Probes](edges-6-setter-checks-range.md) are between -128 and 131,072.

Dropping the probes was rejected: 0.2.0 read such input correctly, and it would be refused.

**Test.** The `cart` rows of `WrittenInputTest.acceptsValidInput`.

**Cost.** None.
