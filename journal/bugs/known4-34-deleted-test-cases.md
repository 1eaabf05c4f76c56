# known4-34: deleted test cases

**Found by** a review of the tests' history. `ced017ef` and `e4915080` deleted cases together with the behavior that had changed. No product code was at fault.

| Case | Now |
|---|---|
| Four valid inputs of `WrittenInputTest` whose primitive another field sets | The same inputs and results, for classes with the annotation that such a primitive now needs. Without it, they must be refused. |
| `KafkaFormatsTest.rejectsUndecodableRecordButNotOneWhoseDecoderCannotReachAService` | Restored with its three outages and two more, against the real `DeadLetterPolicy`. Its invalid record comes from a built-in format, since a serde's exception needs a predicate. |
| `KafkaSourceTest.reportsAddedPartitionBeforeLaterRecords` | Restored with the same transaction. The reader now withholds the later record, and reports the addition to its alignment. |
