# An unreadable keyed record stopped a job that had dead letters

**Found by** a model's independent test of the job API. `JsonFormat` wrote a payment that it refused to read. One task gave dead letters, and four restarted without end.

**Cause.** The receiver of a chunk threw without a look at dead letters.

**Fix.** If dead letters cover the step, the sender reads the key and the record back. Only the sender has the input object, and it can reach a tag that precedes the operator, which a later fragment cannot. A read that fails only on the receiver is not the record's fault, and restarts the job.

**Test.** `RecordOutcomeTest.rejectsInvalidDataAtAnyTaskCount`

**Cost.** With dead letters, one more read per record that leaves its task or fragment. Not measured.
