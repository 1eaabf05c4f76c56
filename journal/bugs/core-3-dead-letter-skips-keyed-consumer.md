# A dead letter never reached a keyed operator that consumed it

**Found by** a model's independent test of the core. A step after a union failed for records that had passed a keyed operator. The dead letters of the union's other input reached a sink, but not a keyed counter.

**Cause.** The counter had the depth of that tag's branch, so it ran in the fragment that emitted the letter, whose input for the epoch was already complete.

**Fix.** `KeyedDepths` assigns the depths once the graph is complete, and puts the consumers of such a tag after the union. If a consumer itself leads to that union, no order exists; the tag then does not cover the other input, and the exception fails the job.

**Failed attempt.** Choosing the tag by the record's path alone ended the loss, but the job then restarted for records that its dead letters should cover.

**Test.** `DeadLetterTest.passesDeadLetterFromAfterKeyedOperatorToKeyedConsumerOfEarlierTag`

**Cost.** Such a job has one more fragment.
