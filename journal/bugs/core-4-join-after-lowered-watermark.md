# core-4: after `lower-watermark`, a join missed restored records

**Found by** a model's independent test. Each key that had a record under the wrong watermark missed its pairs.

**Cause.** That record replaced the expired extent, which bounds the times of the stored records, and restarted their sequence numbers.

**Fix.** A new extent also stores the latest time that had expired, and a record that can match before it scans. Its sequence numbers start at a hash of the record's source location, so they replace no expired record.

**Left.** The output of timers has no location, so two such records of one key and time can still replace each other while both are expired.

**Test.** `WatermarkScenarioTest.joinsRestoredRecordsOfKeyThatHadRecordsUnderWrongWatermark`.

**Cost.** About 14 more bytes per extent. Late records, and those that meet an extent of 0.4.0, scan more often.
