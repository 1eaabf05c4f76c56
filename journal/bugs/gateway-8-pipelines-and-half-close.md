# The gateway dropped long pipelines, half-closed connections and HEAD

**Found by** a model's independent test of the gateway (gateway-8, gateway-16), and by a review (review-22). 200 pipelined lookups reset the connection, a client that shut down its output got no response, and `HEAD /health` got 405.

**Cause.** `HttpServerCodec` throws above 128 pipelined requests, because it queues their methods. The channel did not allow half-closure. Each path had one method.

**Fix.** The connection already queues each head and stops reading while it has two, so it uses the plain decoder and encoder, and omits the body for `HEAD` itself. After the end of the input it answers the queue, and then closes.

**Test.** `GatewayHttpTest.answersEachRequestOfLongPipeline`, `answersRequestBeforeHalfCloseAndThenCloses` and `answersHeadRequestWithoutBody`. **Cost.** None.
