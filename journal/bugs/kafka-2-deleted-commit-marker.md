# A committed transaction whose marker was deleted counted as aborted

**Found by** a model's independent test of the Kafka connector. After retention had removed a stream's last transaction, a takeover either published 26
results twice or stopped the job with "The destination has lost acknowledged writes".

**Cause.** The takeover took the producer's first marker after the stored offset as the outcome. With the commit marker gone, that was the abort of the
next transaction. A marker that compaction had emptied was read as an abort too, and so was the absence of any marker.

**Fix.** `TransactionAudit` gives each partition one of three outcomes. A marker decides if it is not empty and has the transaction's epoch, or if the scan
saw the transaction's batches, or no missing offset, before it. Otherwise the outcome is unknown, and the transaction's other markers decide: a commit
marker means published, the progress record's own abort marker means not published. If there is neither or both, the job stops. It writes nothing before
that, so each later takeover stops too.

**The same mistake elsewhere.** A committed progress record is proof only while no takeover has aborted a part of its transaction. A takeover that did
so and then crashed left that abort marker as the only evidence; once retention had removed it, the records were skipped. Such a takeover now first stores a replacement of the
progress record.

**Failed attempt.** A test that forged a later abort marker in the progress topic hung, because that epoch fenced the coordinator's own marker. The test of the stop
uses markers that disagree instead.

**Tests.** In `RepeatedTakeoverTest`: `ignoresAbortOfNextTransactionAfterMarkerWasDeleted`, `remembersUncommittedPartitionAfterItsMarkerWasDeleted` and
`stopsIfMarkerWasDeletedAndOthersDisagree`.

**Cost.** A job stops where it used to guess. A takeover after an omitted marker writes one more record. Not measured.
