# api-6 again: an unreadable keyed record restarted the job

**Found by** one run of all earlier scripts on `2a5d76f7`. `unreadable_keyed_record_stops_job.py` exited with 1: five attempts, no dead letter. Release 0.4.0 passed it.

**Cause.** Since `53e9fe24` (listed-12), a format's error declares a record invalid only if the step's input contains the refused bytes. The sender's read-back refuses the serialized record, which the input object does not contain.
The test of [api-6](api-6-unreadable-keyed-record.md) threw the job's own exception instead of a format's, so CI passed.

**Fix.** The read-back turns a format's refusal of those bytes into a declaration, as Kafka's decoders do for their copy. A serializer that cannot parse a service's response still keeps the record.

**Tests.** Four `-format` cases of `RecordOutcomeTest.rejectsInvalidDataAtAnyTaskCount` failed without it; two more pass the format a copy. `keepsRecordIfSerializerCannotParseResponse` is the control.

**Cost.** None outside a failure.
