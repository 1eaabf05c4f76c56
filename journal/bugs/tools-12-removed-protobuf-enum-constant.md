# A removed Protobuf enum constant was accepted

**Found by** a model's independent test of the operator's tools. After `BLOCKED = 1` was removed from a proto2 enum, all blocked cards read `ACTIVE`.

**Cause.** An enum was described as a record, whose fields may be removed, and a field's description did not name its enum.

**Fix.** The field has an [annotation](formats-12-misread-state-changes.md) with the enum's name and numbers.

**Test.** `ProtobufEvolutionTest.checksOneofsDefaultsAndEnums`.

**Cost.** That of the annotations.
