# Requests of 1.5 s stopped all output

**Cause.** A broker was unresponsive after a fixed 1 s. Calls to it were abandoned, which closed their connection, so each retry ended in the same way.

| Option | Result |
|---|---|
| Wait for `request.timeout.ms` everywhere | Rejected: a paused broker would delay the offset queries of all partitions for 10 s instead of 1 s. |
| Measure each broker | Chosen: it is unresponsive 1 s after twice the longest of its last 8 response times. |

**Fix.** Other fixed limits had the same fault:

- A call is abandoned only if another broker can replace its own.
- Deadlines of operations grow by 20 response times and 4 connection setups. From a response time of 1 s, a new producer's transaction timeout is at least 20 of them.
- The timeout of a pipelined request starts at the previous response.
- A slow broker gets one partition count check at a time. They accumulated without a bound.
- The topics are described by an idle broker. A busy one lost its turn.

**Tests.** `ConnectionTest`. Its `failsToPublishRecordWithOneRequest` counts the requests behind the following limit.

**Limit.** A transaction takes several consecutive requests, so the latency is a multiple of `KafkaProducer`'s: 12 to 13 s at 1.5 s per request, and 33 to 57 s at 4 s (one run each, one broker).

**Independent attempt.** With one, two and all of three brokers delayed by 1.5 to 3 s under load, both sink modes gave exact output in one attempt. At 6 s per request on one broker, the job also continued, with a latency of 94 to 108 s without transactions and 132 to 187 s with them.
