# known4-10: nodes did not limit unauthenticated connections

**Found by** reading the manual, which said so. Each connection to an admin port could hold 64 KiB and its parsed headers for 30 s.

**Fix.** Both ports use the `ConnectionLimiter` of [gateway-5](gateway-5-requests-without-token.md): 1,024 unauthenticated connections, and on the admin port 2 MiB of their requests. It closes the oldest,
because a refusal of the newest would let idle connections exclude the cluster's own. A closed connection also cancels its handshake timer, which had retained it for 6 s.

**Test.** `NodeProcessTest.closesOldestUnauthenticatedConnection`.

**Cost.** If over 1,024 peers begin a handshake with one node at once, the first ones repeat it. A client that opens 1,024 connections within a peer's handshake delays that peer.
