# elastic-1: a new version misread logged records

**Found by** a model's independent test of 0.4.0. After a crash, a version with another time zone in its keyed JSON record published times that were 5 hours off.

**Cause.** The exchange fingerprint hashed `Serializer.getFormat`, which omits JSON annotations and Protobuf fields.

**Fix.** The fingerprint has a second hash, of `getKeyFormat` and `getValueFormat`. Workers that run together must also agree on it.

**Left.** A log of 0.4.0 has only the first hash, and is compared by that. Refusing every version would make it unreadable. The upgrade notes name the step.

**Test.** `LoggedRecordScenarioTest.refusesOtherValueFormatOfRecordsUntilLogIsReplayed`.

**Cost.** A compatible change of a Protobuf record, such as an added field, now also waits until the former version has replayed the log.
