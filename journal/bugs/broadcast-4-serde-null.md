# broadcast-4: a rule that a serde read as null stopped all output

**Found by** a model that tested broadcast state in 0.4.0 (`serde_null_rule_blocks_job.py`). Workers repeated one record for good, although the predicate accepted every exception.

**Cause.** `SerdeFormat` threw its own exception for null without asking the predicate.

**Fix.** It asks the predicate, which also gives `decodeValues` its dead letter.

**Tests.** `KafkaBroadcastSourceTest.ignoresRecordThatSerdeReadsAsNull`.

**Cost.** None.
