# commits-2: a half-close under TLS drops the response

**Found by** a model's independent test of the fix of [gateway-8](gateway-8-pipelines-and-half-close.md). Release 0.4.0 drops it without TLS too.

**Steps.** Start a gateway with TLS. Write a lookup to an `SSLSocket`, call `shutdownOutput()`, and read. The stream ends without a response (2 of 2, and 3 of 3 with Python's `ssl`).
Without the half-close, or with only a TCP FIN, the response arrives. No result is wrong, and neither `GatewayClient` nor `lookup.py` half-closes.

**Cause.** A TLS client half-closes with `close_notify`. Netty's native engine then closes its output too, so only a response that was written before it arrives.

**Fix.** `TlsCloseDeferrer` passes one TLS record at a time to the engine. `close_notify` is a client's last record, so it withholds only the last received one, and the end of input, while a request is open.

**Rejected.** The JDK's engine permits a half-close, but keeps the state of each handshake on the heap, which [gateway-5](gateway-5-requests-without-token.md) does not bound for 10,000 connections without a token.
Withholding all records would buffer a whole read per connection, instead of one record.

**Test.** `GatewayHttpTest.answersRequestsBeforeTlsHalfClose`.

**Cost.** The engine is called once per record. The effect on throughput was not measured.
