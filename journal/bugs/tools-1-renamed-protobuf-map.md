# The rollback of a renamed Protobuf map erased the map

**Found by** a model's independent test of the operator's tools. Each key that the second version had not rewritten read `{"": 0}`.

**Cause.** The type of a map's entries is named after the field, so its key and value counted as removed and added again.

**Fix.** `RemovedFields` never removes the fields of an entry type. See [formats-5](formats-5-readded-protobuf-field.md).

**Test.** `ProtobufEvolutionTest.keepsMapWhoseRenameIsRolledBack`.

**Cost.** None.
