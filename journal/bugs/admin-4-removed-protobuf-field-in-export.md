# admin-4: a removed Protobuf field of an earlier release returned after an import

**Found by** a model's independent test of the operator's tools.

**Symptom.** Release 0.1.0 wrote a field that a later version of the job removed. After an export and import, a version that added the field again read its old values.

**Cause.** The format of 0.1.0 describes no fields, so the removed one was kept as an unknown field, and exported. An import starts a history without it.

**Fix.** A value without described fields counts as having those of the first version that describes them, so it loses the field when it is read.

**No fix for an export that 0.2.0 has written.** It keeps such a field as an unknown one, and has no history. The same bytes result if the job stored a message of a newer producer, whose unknown fields must be kept. The changelog says to export again with this release.

**Test.** `ProtobufEvolutionTest.dropsRemovedFieldFromValueOfFirstRelease`. The import [now refuses](imports-9-exports-of-early-releases.md) such an export of an earlier release.

**Cost.** None known.
