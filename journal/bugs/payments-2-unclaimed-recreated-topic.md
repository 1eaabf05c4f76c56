# payments-2: two instances published to recreated topics for good

**Found by** a model's independent test of the fraud job of 0.4.0. While one instance was cut off, its topics were recreated with other settings, and a second instance claimed them. Each later payment had two scores.

**Cause.** Topics were claimed once per attempt, but a writer adopts new topic ids when the publishing mode changes. Its progress then named them, which the next attempt took for output from before 0.4.0 that needs no check.

**Fix.** `StreamProducer` claims each topic id before its first record there, under the attempt's policy. That one check covers mode changes, a recreation between a claim and a takeover, and stored output of a removed sink.
The exemption no longer applies to a topic name that the instance has ever claimed, so it also refuses an instance that 0.4.0 left publishing without a claim.

**Rejected.** A check at each place that adopts an id: there are three, and a fourth would repeat the bug.

**Limits.** If 0.4.0 has already appended the first instance's claims after the second's, the log equals that of `--repeat-output`, and both keep running. Kafka 4.0 appends a batch in flight to whichever topic has its name.

**Test.** `ClaimTest.claimsRecreatedTopicBeforeItChangesPublishingMode`.

**Cost.** A set lookup per partition and publication.
