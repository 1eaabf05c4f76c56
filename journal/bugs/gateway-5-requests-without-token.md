# Requests without a token ended the gateway

**Found by** a model's independent test of the gateway (gateway-5). 700 unfinished bodies of 1 MiB for `GET /health` exhausted the heap.

**Cause.** `HttpConnection` kept the body of each accepted route, and two routes accept a request without a token.

**Fix.** A route declares whether it has authenticated the request. Otherwise the request is answered at its head, and the body is discarded.

That alone left two neighbors. A head of 8 KiB has 1,600 headers, whose objects take about 250 KB (estimated), so 10,000 unfinished heads would also fill the heap. And 10,000 idle
connections excluded each reader. `ConnectionLimiter` gives all connections without a token one budget of head bytes, and closes the oldest of them at that or at the connection limit.

A small limit on the number of such connections was rejected: each reader starts as one, so a burst of reconnections would evict itself. A head that arrives in one read with a valid token is never counted.

**Test.** `GatewayHttpTest.answersProbeWithoutWaitingForItsBody`, `limitsUnfinishedHeadsOfClientsWithoutToken` and `admitsReaderWhileClientsWithoutTokenHoldAllConnections`.
**Cost.** A prober's keep-alive connection can be closed between two probes.
