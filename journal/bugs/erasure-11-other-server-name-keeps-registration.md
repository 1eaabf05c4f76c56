# Under another name of the S3 server, a deleted savepoint stayed listed

**Found by** a model's review (review-20), and shown by an independent test (erasure-11).

**Cause.** Registrations were matched by the text of the endpoint.

**Fix.** Two names also match if they resolve to a common address and have the same port.

**Test.** `BucketUpdateTest.recognizesOtherNameOfSameServer`.

**Remains.** S3 has no id of a server that a replica would not share. Names with other addresses still need `savepoint forget`, and two services behind one address and port count as one.

**Cost.** Up to two name lookups per savepoint of another endpoint.
