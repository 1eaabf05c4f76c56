# Avro state of 0.2.0 was unreadable if an alias named another field

**Found by** a model's independent test of the formats and the record copier. The unchanged job started, and each read failed.

**Cause.** Aliases are now part of the value format, so old values were read through a parsed copy of the schema. Avro applies aliases unless both schemas are one instance.

**Fix.** A stored schema with the declared canonical form is replaced by the declared instance. If the schema also changes otherwise, Avro still applies the alias, as in 0.2.0.

**Test.** `AvroEvolutionTest.readsValuesOfTheSameSchemaWithoutItsAliases`.

**Cost.** None known.
