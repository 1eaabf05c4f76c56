# Under another name of the S3 server, a deleted savepoint stayed listed

**Found by** a model's review (review-20), and shown by an independent test (erasure-11).

**Cause.** Registrations were matched by the text of the endpoint.

**Fix.** Two names also match if they resolve to a common address and have the same port.

With another address, `savepoint delete` asks the registered one (`ServerAlias`). It removes the registration if that had the same manifest before the deletion, and has nothing afterwards.

**Rejected.** An id of the server. S3 has none that a replica would not share: ETags, version ids and modification times are replicated.

**Tests.** `BucketUpdateTest.recognizesOtherNameOfSameServer` and `confirmsDeletionAtRegisteredAddressButNotAtReplica`.

**Limits.** Without an answer from the registered address, or for an interrupted savepoint, there is no evidence, and `savepoint forget` is needed. An erasure through another address still names the savepoint. Two services behind one address and port count as one.

**Cost.** Up to two name lookups per savepoint of another endpoint, and up to 20 s for its deletion.
