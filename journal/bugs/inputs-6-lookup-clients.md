# The lookup clients waited without end, and rounded numbers

**Found by** a model's independent test of the clients.

**inputs-6.** `GatewayClient` still waited 150 s after a response had stalled. On JDK 17, `HttpRequest.timeout` ends with the headers. The timeout now covers the whole exchange, and cancels it.
The client also kept Jackson's limits for numbers and names, which a stored value can exceed.

**inputs-9.** `lookup.py` parsed decimals as floats. It now prints the text of each result.

**Test.** `GatewayClientTest`. **Cost.** `lookup.py` prints compact JSON, and non-ASCII text unescaped.
