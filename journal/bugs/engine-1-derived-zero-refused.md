# Valid JSON was refused if a derived primitive was 0

**Found by** a model's independent test of the fixes of the engine and the codecs, as a regression. A total that a setter accumulates was read for `[5,-4]`, and became a dead letter for `[5,-5]`.

**Cause.** The first fix of [edges-6](edges-6-setter-checks-range.md) changed accumulators and other properties' fields in its probe.

**Fix.** That probe is gone, and no field is changed; edges-6 has the present rule.

**Test.** The `basket` row of `WrittenInputTest.acceptsValidInput`.

**Cost.** That of edges-6.

**Superseded in 0.4.0:** [only an annotation makes a primitive optional](edges-6-setter-checks-range.md).
