# known4-28 to known4-31: weakened checks

**Found by** reading the history of the tests. None of the restored checks has found a bug of the system.

| Id | Was | Is |
|---|---|---|
| known4-28 | Seed 720625 was removed from `TaskPropertyTest`. | It is back. |
| known4-29 | Four planted bugs passed on the worker's "Epoch out of order". | A second mutation removes that check, and each must violate a promise. Only deleting the check made two mutants loop for ever, so the mutant takes a missing epoch as empty. |
| known4-30 | After any move, a restart was accepted by its message. | Only the continuation itself may restart so, and only if an uncommitted epoch was aligned by a directive, or a rollback has preceded it. |
| known4-31 | An unaligned checkpoint's offsets were only bounds. | `ExchangeLogModel` decodes the staged logs. At each unaligned checkpoint and replay step, the records without output must be exactly the unapplied ones. |

A window's record has no output of its own, so for it the offsets remain bounds. So they do in the checkers that see a cluster only from outside.
