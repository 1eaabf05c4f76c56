# Numbers in quotes were rounded and wrapped

**Found by** a model's independent test of formats and files. With `@JsonFormat(shape = STRING)`, `"16777217"` became 16777216 in a `Float`, and `"200"` became -56 in a `Byte`.

**Cause.** That shape, or any `@JsonSerialize`, removed the checking deserializer. The optional primitives never had it.

**Fix.** The declaration permits only the other JSON type. The text has the checks of a number, and `""` is refused. `OptionalDouble`, its siblings and the atomic types are checked like their values.

**Test.** `DeclaredInputTest`.

**Cost.** A float or double in quotes is parsed more than once; not measured.
