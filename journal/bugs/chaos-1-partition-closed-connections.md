# chaos-1: an injected partition closed the connections that it should have silenced

**Found by** a model's reading of a soak's logs. A partition of 20 ms cost a rollback: the leader declared the worker dead after 0.4 s, although the failure timeout is 2 s.
The worker had logged `Frame length=80 exceeds the limit of 16 bytes` for each of its connections.

**Cause.** `drop-from` discarded a packet header without reading it, so the decoder expected another header, and refused the message that followed. The node closed the connection,
and its peer took that as a hint that the process had ended. The manual says that such packets are dropped silently.

**Effect.** Since `c2f7d890`, and so in releases 0.2.0 to 0.4.0, each two-way or inbound partition of `keylane chaos` and of the scripts was easier to detect than a real one.
The gaps recorded since then for those faults, and for `zone_cut`, are no evidence for silent partitions. Outbound partitions, relays and the simulation were not affected, nor was any cluster without injected faults.

**Fix.** Input that is dropped is not decoded. [The cases](../checks/long-checks-chaos.md) were measured again.

**Test.** `TcpTransportTest.hidesInjectedInboundPartitionFromSender` saw a disconnect at the sender. The existing test checked only the receiver, and expected the connection to close anyway.

**Cost.** None.
