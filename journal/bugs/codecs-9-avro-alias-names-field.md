# Avro state of 0.2.0 was unreadable if an alias named another field

**Found by** a model's independent test of the formats and the record copier. The unchanged job started, and each read failed.

**Cause.** Aliases are now part of the value format, so old values were read through a parsed copy of the schema. Avro applies aliases unless both schemas are one instance.

**Fix.** A stored schema with the declared canonical form is replaced by the declared instance. If the schema also changes otherwise, `FieldAliases` removes the aliases of each field that is stored under its own name. The same applies in `createDecoder`.

Two related changes are refused at start, since one stored value would replace another: a new field whose aliases name two stored fields, and a stored JSON field whose alias names a removed one.

**Tests.** `AvroEvolutionTest.readsValuesOfTheSameSchemaWithoutItsAliases`, `prefersStoredFieldToItsAliasAfterAnotherChange` and `refusesAliasesOfTwoStoredFields`; `StoredDeclarationTest.refusesAliasThatReadsARemovedFieldIntoAStoredOne`.

**Cost.** None known.
