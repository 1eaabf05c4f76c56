# A re-added Protobuf field had its old value for some keys

**Found by** a model's independent test of formats and files. After an upgrade, a rollback and the same upgrade, the keys that the rolled-back version had written still had the field.

**Cause.** That version kept the field among the unknown ones, and wrote it under its own format index. Only values from before the removal were cleared.

**Fix.** A read removes each field that an earlier format had, unless the value's format and all later ones have it. So a rolled-back version no longer carries it along, also into an export. `RemovedFields` works on the bytes,
because a parsed field may already have displaced another one of its oneof.

Clearing every field that the value's format lacks, as suggested, would also erase fields that no version has declared yet, which a job stores from newer producers and 0.2.0 returned.

**Tests.** `ProtobufEvolutionTest.dropsFieldThatARolledBackVersionKeptAsUnknown` and `keepsFieldWhoseOneofGainsAReaddedField`.

**Cost.** Values from before a removal or rename are parsed twice until they are rewritten; not measured.
