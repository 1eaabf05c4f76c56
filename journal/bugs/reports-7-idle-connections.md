# The first output after a pause waited for a dropped connection

**Cause.** Kafka's selector closes idle connections at the end of a poll. Nothing polls an unused client, so its next request was sent first, and waited for `request.timeout.ms`.

**Fix.** Each poll first closes the sockets that have exceeded `connections.max.idle.ms`, without a reconnect back-off. A response that is read late counts as traffic at the previous poll. A thread that polls unused clients was rejected, because each client has one owning thread.

**Test.** `ConnectionTest.replacesConnectionThatWasIdleInPool`.
