# tables-1, tables-2, tables-3: the typed table readers overruled Jackson's annotations

**Found by** a model that read the same files into the same classes with 0.4.0 and with the fixes of cases-4, -9 and -11. Those fixes caused all three; 0.4.0 reads each case.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| tables-1 | A Parquet struct bound through `@JsonDeserialize(as)` or `contentAs` silently had null fields. One with `@JsonTypeInfo` on its property was refused. | Each field that the declared class lacks was written as null. | `ValueType` follows those annotations. Any other field keeps its value. One without a JSON form becomes `[[]]`, which only a typed property refuses. |
| tables-2 | A deserializer or builder that reads `amount_cents` got 0 or null. | The field was renamed to the class's `amountCents`. | Only a class without a deserializer, builder, subtype or any-setter gets renamed fields. |
| tables-3 | Refused: a local timestamp for an `Instant` with a pattern and time zone; a row class created from a `Map`; a cell for an `Optional` with a deserializer. | The type decided, and not the annotation. | A pattern counts as a deserializer, such a row class names its columns, and such a cell stays text. |

**Wrong guess.** A `TokenBuffer` for the undeclared field needs a codec to write plain objects. It is now buffered as text.

**Left, with upgrade steps.** A deserializer of a nested `long` gets a timestamp as milliseconds, and the keys of a map are converted like values. The fields of a subtype that only a property declares have no target type.

**Tests.** `AnnotatedTargetTest`; `CsvFormatTest.readsRowClassThatIsCreatedFromMap` and `passesTextToDeserializerOfOptional`.

**Cost.** Unused nested fields are converted again, as in 0.4.0. Not measured.
