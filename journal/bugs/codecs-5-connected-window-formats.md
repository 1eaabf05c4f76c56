# A window after connect had no format checks

**Found by** a model's independent test of the formats and the record copier. After a change from `dd/MM/yyyy` to `MM/dd/yyyy`, it emitted 2 November for 11 February.

**Cause.** `EitherSerializer` described only `getFormat` of its inputs, and read stored JSON as input.

**Fix.** Its value format is a `CompositeFormat`: the earlier name, which must stay equal, and each input's value format, which must stay readable. The records' bytes are unchanged. Stored JSON is read as state.

**Test.** `EitherSerializerTest`.

**Cost.** The records have no format index, so a Protobuf field that is removed and added again while a window is open keeps its value. JSON records are read back before they are stored; that time is not measured.

## Completed in 0.4.0: each stored value has its format index

A Protobuf field that was removed and added again kept its old value in such a window. `StoredEitherSerializer` now gives each input its own format history, and stores a record as that input's state value.
The first byte is 2 or 3 instead of 0 or 1, and the format starts with `composite-2`, which marks in the history where indexes begin.

An older value is read as one of the last version without indexes. Reading it as one of the first was rejected, since that would drop the fields that were added in between.
One index for both inputs was rejected too: it would bypass a job's own `withFormatHistory`.

**Left.** If release 0.3.0 ran both the removal and the addition, its values do not show on which side they were written. They keep the field until their window fires.

**Tests.** `ProtobufEvolutionTest.readsReaddedFieldOfConnectedStreamAsAbsent` and `readsConnectedRecordOfThirdReleaseWithItsLastFormat`.
