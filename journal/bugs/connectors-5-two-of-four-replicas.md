# Output stopped while two of four replicas were down

**Found by** a model's independent test of the connectors, with `min.insync.replicas=2`. A `KafkaProducer` committed transactions meanwhile.

**Cause.** A lookup trusts a leader only if so many replicas are in its epoch that no later leader can have had `min.insync.replicas`: three of four. The two that do not answer could have
elected a leader, while the other two, cut off from the controller, keep an old set of in-sync replicas.

**Fix.** In that situation the lookup also sends `DescribeQuorum`, which a broker forwards to the active controller. If all in-sync replicas answer in the epoch, and have fetched the metadata log up to
its high watermark, they are not cut off. Trusting the in-sync replicas alone would have reopened the stale read that the rule prevents.

A broker applies metadata shortly after it has fetched it. A stale answer would therefore need all of these replicas to have fetched, but not applied, both a larger in-sync set and the election that followed.

**Test.** `OffsetQueryTest.acceptsTwoOfFourReplicasOnlyWithCurrentMetadata` covers the rule; it did not compile against the old code. The tester's script covers four real brokers.

**Cost.** One more request per lookup during such an outage. It needs Describe on the cluster; without that, output waits for a third replica as before.
