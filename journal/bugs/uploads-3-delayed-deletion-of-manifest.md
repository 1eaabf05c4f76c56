# uploads-3: a delayed deletion can remove a later savepoint's manifest (open)

**Found by** the author of [the fix of savepoints-7](savepoints-7-deletion-damages-repeated-savepoint.md), who listed it as an assumption. A model's review made it a known issue again. Release 0.4.0 has it on every server.

**Steps.** On an S3 server that ignores or refuses the condition of a DELETE, a proxy holds a copy of the request with which `savepoint delete` removes `manifest.json`. Another savepoint gets the same name. Then the copy arrives.
Only a simulated store has shown it.

**Why it is no assumption.** [The argument](../object-store-collection.md#servers-without-conditional-deletions) shows that no client can protect that key. But the savepoint could survive in a second manifest with a unique name, which a deletion removes first.

**Not built.** Each reader, each rewrite of an erasure and each collection would have to agree on two objects, which no request changes together. The manual also tells operators to look for `manifest.json`.

**Test.** `BucketRaceTest.failsToKeepLaterSavepointWhenUnconditionalDeletionIsRepeated`.
