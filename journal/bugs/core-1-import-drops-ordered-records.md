# An import with another key group count dropped ordered records

**Found by** a model's independent test of the core (core-1). The job stopped while a hot key's timers lagged. After an import with another `key_group_count`, its windows had 51,489 of 100,000 timely records.

**Cause.** Any key can move to any group, so the import gives all groups the lowest watermark, at which no timer is lost, and the highest cleanup watermark, at which no removed window opens again.
Records that still waited in `orderByEventTime` then found their windows closed.

**Fix.** A stored timer is the missing fact about its own key: no later timer of that key has fired. So a timer sees a cleanup watermark of at most its time.
A record that arrives at or below the cleanup watermark is late and is not stored, since its timer would otherwise reopen a removed window of a key that had been ahead.

Taking the lowest cleanup watermark was rejected: a late record would fire such a window a second time.

**Test.** `TimerBurstOrderTest.countsOrderedRecordsThatWaitedBehindCleanupOfOtherKeyGroups`. **Cost.** None.
