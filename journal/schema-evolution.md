# Schema evolution

**Problem.** Any change to a state's record was refused. With 30 TB of state, a job must change without a migration, so
values of several formats coexist, and each must say which one it has. Most values are in the current format, and they
must cost no more than before.

| Option | Cost | Outcome |
|---|---|---|
| Rewrite all state at the upgrade | Hours of downtime, and no way back | Not built |
| A version byte before each value, for any serializer | 1 byte on each of 2.8 writes per event | Not built |
| A hash of the format as the record's header | 2 more bytes, or collisions: 0.3% over ten versions with 14 bits | Not built. It needs no binding to the catalog, which was its appeal. |
| The existing header, plus the format's index in the catalog | None | Chosen |

The header was the component count. That alone cannot identify a format: removing one field and adding another keeps it.
It is now the first format's count plus the index, so a state that never changed has the same bytes as before.

An old value is converted from bytes to bytes, by the two parsed format strings, and then decoded as usual. So the old
class is not needed, and the coordinator can run the same code to refuse a change and name the field.

Decoding a record of five fields, ns of thread CPU, best of 12 passes in each of three alternating JVMs, on 8 cores of a
shared virtual machine:

| | Runs |
|---|---|
| Before | 35.7, 26.2, 25.5 |
| A state that never changed | 40.6, 29.2, 25.3 |
| The current format of a changed state | 42.0, 27.0, 25.3 |
| An old format | 86.5, 88.5, 82.9 |

The noise exceeds the difference between the first three rows. On busier cores, the first two were 41, 28, 35 and 44, 26, 26.

**What the first design missed.** The catalog was extended when an attempt started. A version that added an enum constant
and crashed before its first checkpoint would then have made the previous one incompatible, though it had written nothing.
Workers are now checked against the catalog of the last completed checkpoint. Formats also had to record which references
are never null: a new field of a strict record would otherwise have passed the check and failed on the first read.

A renamed field first counted as a removed and an added one, so an IDE's rename silently reset it in every stored value.
A new name at the index of a removed field of the same type is now refused. Only the previous version is compared, so a
deliberate replacement takes two upgrades. A rename that also moves the field is not detected.

**JSON and Avro state.** At first only `forRecord` could change: a new optional field in an Avro schema was refused, with
both schemas quoted and no field named. The coordinator has neither the job's classes nor Avro, so such a format now
describes its structure in the grammar of record formats (`ResolvingFormat`), and the library converts the values. Letting
the worker check alone was not built, because it would fail only after its admission. Avro's bytes have no header to
reuse, so each stored Avro value pays one byte for its schema's index.
