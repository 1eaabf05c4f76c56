# rules-1: after the compaction lag was raised, each replay was refused

**Found by** a model that tested connectors after 0.4.0 (`raised_lag_refuses_replay.py`). The lag went from an hour to a week, or the topic got `retention.ms=-1`. A restarted worker then refused all keys at any time before the newest new key, which stops a job that replays. The fix of broadcast-12 caused it.

**Cause.** After a removal that the present lag does not permit, any key's first record may have replaced others. The audit raised the start of the whole table's history to the latest of them.

**Fix.** Two facts narrow it. Only the key of such a record is uncertain, so the table refuses only that key, and `readAll`. And a record whose predecessor with the same key bytes remains in its partition has not been reached by the cleaner, so no later record has replaced anything.

What remains: while no key has been rewritten, a new key is refused before its first record, because the log equals one that has lost its earlier value (broadcast-12). The second fact does not hold after a round of the former cleaner that was interrupted between two groups of segments; that needs a log above `segment.bytes`.

Rejected: trusting the last hour, the shortest accepted lag. It answers wrongly on a topic that has just been converted from a lag of 0.

**Tests.** `HistoryAuditTest`.

**Cost.** A read before such records searches its key's later versions.
