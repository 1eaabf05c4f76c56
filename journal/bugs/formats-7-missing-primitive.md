# A missing JSON primitive read as 0 unless the class was a record

**Found by** a model's independent test of formats and files, with public fields and with setters.

**Cause.** Jackson reports an absent primitive only for a constructor's parameter. Classes with a builder had no check of field names at all.

**Fix.** `FieldTracker` records the names that each object has, and `FieldNameCheck` refuses an absent primitive or required property of any class: with fields, setters or a builder, unwrapped, as an array or as a subtype.
A class must still read what it writes, since it may be a keyed record. So a property that its own JSON omits is optional, and so is one with `@JsonSetter(nulls = SKIP)`.

Wrapping the properties instead of the parser does not work: Jackson buffers a setter's value through a final method when the class also has a constructor with parameters.

**Test.** `DeclaredInputTest`.

**Cost.** A parser wrapper for each value; not measured.
