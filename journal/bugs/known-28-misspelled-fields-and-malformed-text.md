# Misspelled fields, malformed text and unknown zones were accepted

**Found by** a model's review of the journal, and as leads of a model's independent test of formats and files.

| Input | Cause | Fix |
|---|---|---|
| A misspelled field whose class has an initial value or a builder | "Missing" meant null or 0 after binding | It means absent from the text ([formats-7](formats-7-missing-primitive.md)) |
| A misspelled field of a class with or in `@JsonUnwrapped` | Jackson reports no unknown field there | `UnwrappedFields` compares the names that no part knows with those that any part lacks |
| Overlong UTF-8, or an unpaired surrogate in UTF-16, in JSON | Jackson's decoders are lenient | The JDK's decoder validates the bytes |
| Malformed UTF-8 in an Avro string or a record's field | Replaced by U+FFFD | Refused, as is an Avro writer schema whose `bytes` would be read as `string` |
| An unknown `TimeZone` | The JDK returns GMT | Refused |
| A removed Protobuf enum constant, or another enum type | Not described | Refused at start ([formats-6](formats-6-protobuf-oneof.md)) |

**Left.** An unknown field with a dissimilar name, or with one other letter, is still ignored if the missing field is a reference. `{"payee":"a"}` is a misspelled `payer` for one producer and an ordinary record for another, and
the bytes are the same, so no rule refuses only the first. Refusing one other letter only in long names fails on `payerId` and `payeeId`, and would turn lines that 0.2.0 read correctly into dead letters. `@JsonProperty(required = true)` now works in every class, and refuses it.

Avro's own rules remain for an enum's declared default, and for the milliseconds of a generated class's `Instant`.

**Tests.** `DeclaredInputTest`, `WrittenInputTest`, `JsonLinesSourceTest.rejectsOnlyTheLineWithMalformedText`, `AvroEvolutionTest.refusesMalformedUtf8InInputButNotInState` and `FormatEvolutionTest.refusesMalformedUtf8InAField`.

**Cost.** One more pass over JSON and Avro input; not measured.

**Expected failure.** `DeclaredInputTest.failsToRefuseMisspelledReferenceFieldWithOneOtherLetter`; "Left" has the proof.
