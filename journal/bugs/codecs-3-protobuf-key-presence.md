# A Protobuf key field that became optional lost state

**Found by** a model's independent test of the formats and the record copier. A key with an explicit 0 gained two bytes, and its count restarted.

**Cause.** The key format described neither presence nor packing.

**Fix.** It describes both. The value format does not, since values are read either way.

**Test.** `ProtobufKeyTest.refusesKeyWithOtherPresenceOrPacking`.

**Cost.** Such a change is refused at start.
