# api-10: chained operators exceeded `maxConcurrency`

**Found by** a model's independent test of the job API.

**Symptom.** Two chained operators that shared a call with a limit of 8 had 16 running.

**Cause.** Each fragment of a task had a scheduler with its own count.

**Fix.** The fragments share the count, and take turns. Sharing the whole scheduler would also have mixed the estimates with which each fragment limits its input.

**Test.** `TaskCallTest.sharesConcurrencyLimitAmongFragmentsInTurn`.

**Cost.** Such jobs make fewer calls at once, as declared.
