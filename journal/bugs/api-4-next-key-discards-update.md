# A null key of the next operator discarded the previous operator's update

**Found by** a model's independent test of the job API. 100 payments without a merchant were missing from the card ledger, and their dead letters named the card operator.

**Cause.** After a keyed operator with dead letters, a following operator's tag was ignored, so the exception reached the first operator.

**Fix.** The next tag downstream always takes precedence (`DeadLetterScope.findReceiver`). An exception on the path of that dead letter fails the job, instead of becoming a dead letter of the first operator.

**Test.** `DeadLetterTest.keepsEffectsOfOperatorIfKeyOfNextOperatorIsNull`

**Cost.** None.
