# A window after connect had no format checks

**Found by** a model's independent test of the formats and the record copier. After a change from `dd/MM/yyyy` to `MM/dd/yyyy`, it emitted 2 November for 11 February.

**Cause.** `EitherSerializer` described only `getFormat` of its inputs, and read stored JSON as input.

**Fix.** Its value format is a `CompositeFormat`: the earlier name, which must stay equal, and each input's value format, which must stay readable. The records' bytes are unchanged. Stored JSON is read as state.

**Test.** `EitherSerializerTest`.

**Cost.** The records have no format index, so a Protobuf field that is removed and added again while a window is open keeps its value. JSON records are read back before they are stored; that time is not measured.
