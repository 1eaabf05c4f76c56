# Input without a derived primitive was refused

**Found by** a model's independent test of the formats and the record copier, as a lead. Release 0.2.0 correctly read `{"cents":250}` for a class that also has `getEuros` and `setEuros`, and `{"euros":2}` as well.

**Cause.** Since [formats-7](formats-7-missing-primitive.md), each primitive with a getter and a setter was mandatory, also if the other fields determine it.

**Fix.** Input that is refused for a missing value is read again with `DerivedFields`. That binds the object once more, with another initial value for the missing primitive. If its getter returns the same, the input has determined it.

| Rejected | Fault |
|---|---|
| Accept a primitive that is not 0 | It refuses `{"euros":0}`, and accepts an initial value that hides a missing field. |
| Accept any missing primitive beside a setter without a field | One unrelated setter would turn the check off. |

A primitive that a constructor fills beside its setter, or whose class has `@JsonIdentityInfo`, still needs `@JsonSetter(nulls = SKIP)`.

**Test.** `WrittenInputTest`.

**Cost.** Such an object is bound twice, and once more per missing primitive; not measured. Complete input is bound once.

**Superseded in 0.4.0:** [only an annotation makes a primitive optional](edges-6-setter-checks-range.md).
