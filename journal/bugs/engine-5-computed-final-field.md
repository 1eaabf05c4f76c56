# A final primitive that the constructor computes was required in the input

**Found by** a model's independent test of the fixes of the engine and the codecs. Release 0.2.0 read such input.

**Cause.** Jackson writes to final fields, so the field was [mandatory](formats-7-missing-primitive.md), and each [probe](edges-6-setter-checks-range.md) overwrote what the constructor had computed.

**Fix.** A final field is optional in a class whose constructor has parameters, unless it is one of them or `required`.

**Test.** The `transfer` row of `WrittenInputTest.acceptsValidInput`.

**Cost.** None.

**Superseded in 0.4.0:** [only an annotation makes a primitive optional](edges-6-setter-checks-range.md).
