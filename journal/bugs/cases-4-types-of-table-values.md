# cases-4, cases-9, cases-11 (review-11 to review-13): tables guessed a value's JSON from a raw class

**Found by** a model's test with public bug reports. 16 bytes in a Parquet list or struct became 12 others, decoded as Base64. Default files of pandas and DuckDB were refused without a cause,
and so were row classes with a derived getter, an `Optional` or an alias.

**Cause.** `RowType` knew only the raw class of each top-level property, and the Parquet writer applied it to nested values too.

**Fix.** `ValueType` has the full type at each depth: elements, keys, optionals, unwrapped objects, subtypes, and classes that Jackson creates from one value. `ScalarValues` selects the JSON form from the Parquet type and that target.
Text for a `byte[]`, and a timestamp of the other kind, stop the job with the type to use. A directory such as `region=eu` supplies a missing column. Whole doubles below 2^53 bind to integers, and half-precision floats are numbers.

The redaction of messages did not know the Parquet module, and masked the file's path; now it does.

**Rejected.** Refusing a pair of types when the file opens. pandas writes a column without values as doubles, whatever its meaning, and such files are read today. So a pair is refused at its first value.

**Left.** Brotli needs a codec in the job's jar; the message names it. A property with the job's own deserializer is never refused, and nested binary values below it are Base64 only where the declared type is `byte[]`.

**Tests.** `ParquetFormatTest.convertsNestedValuesByTheirTargetTypes` and `refusesColumnThatWouldBeMisreadWithItsCause`; `CsvFormatTest.readsRowClassesOfJsonLines` and `readsColumnsOfPartitionDirectories`.

**Cost.** A job that read Base64 text of a Parquet string into a `byte[]` must decode it itself. `RowType` has another interface.
