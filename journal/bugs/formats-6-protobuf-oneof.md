# Protobuf fields that moved into a oneof erased each other

**Found by** a model's independent test of formats and files. A stored `debit=500, credit=30` read as `debit=0, credit=30`.

**Cause.** The structure did not describe oneofs. Nor did it describe defaults, or an enum's type and numbers.

**Fix.** It has [annotations](formats-12-misread-state-changes.md) for all of them. A oneof may join only fields that no stored format could set together.

**Test.** `ProtobufEvolutionTest.checksOneofsDefaultsAndEnums`.

**Cost.** That of the annotations.
