# Whether an invalid record was applied depended on the task that read it

**Found by** a model's independent test of the job API. Of 400 payments that their serializer refuses, one task applied all and four tasks applied 133.

**Cause.** An immutable record whose key was local was serialized only once in 64 records, to estimate its size.

**Fix.** `RecordRouter` serializes each key and record, and passes the function what it reads back, as the exchange does. Serializing alone would not do: a read can fail or change a value too.

**Test.** `RecordOutcomeTest.rejectsInvalidDataAtAnyTaskCount`

**Cost.** One serialization and one read per local immutable record. Not measured.
