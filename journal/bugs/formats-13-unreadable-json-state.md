# JsonFormat committed state that it could not read back

**Found by** a model's independent test of formats and files. A `BigDecimal` of 1,001 digits, a 0 under `@JsonInclude(NON_DEFAULT)` or an enum written as a number failed each later record of its key.

**Cause.** Stored values were read with the limits and checks of input, and nothing checked a write.

**Fix.** State and keys are read without them, which also opens the values that 0.2.0 committed. Each state value is read back before it is stored, so a class that Jackson cannot read fails the write instead.
`fromJson` accepts the exact text that `toJson` gives for such a value, so that it survives an export and import.

The same mistake was in three more places. An `Instant` with `shape = NUMBER_INT` was written in milliseconds and read in seconds. Protobuf state was written at any depth but read only to
100 levels, and a message without a required field was written.

`ObjectReader.with(JsonFactory)` looked like the way to lift the limits, but it also turns off the sorting of properties. Keys are not read back, since a job may use a map key that it never reads.

**Tests.** `StoredJsonTest.readsBackStoredAndExportedValue` and `refusesWriteThatCannotBeReadBack`; `ProtobufEvolutionTest.readsBackDeepMessageAndRefusesIncompleteOne`.

**Cost.** Each write of JSON state also costs one read; not measured.
