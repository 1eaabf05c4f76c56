# An import read JSON and Avro values in another unit

**Found by** a model's independent test of the operator's tools, as a lead from reading the code. An upgrade from `timestamp-millis` to `timestamp-micros`, or from `dd/MM/yyyy` to `MM/dd/yyyy`, was refused, but an import of the same state was accepted.

**Cause.** The header had formats only for Base64 values. The JSON of these values names no unit or pattern.

**Fix.** The header's `json_formats` has the formats of such keys, map keys and values. `JsonMeaning` refuses a change after which the same JSON would parse with another meaning, until the user removes that name from the header.
Applying the whole check of an upgrade was rejected: an import is the way to make a refused change, such as `int` to `long`, and it reads that exactly.

Exports of earlier releases have no such formats; see [known-11](known-11-undetectable-changes.md).

**Tests.** `ExportRoundTripTest.refusesJsonWithAnotherMeaningButNotWithAWiderType` and `AvroEvolutionTest.findsChangeThatMisreadsExportedJson`. With the comparison of Avro scalars disabled, the latter fails in its four cases that expect a change.

**Cost.** A longer header, and one more edit for a deliberate change of a unit or pattern.
