# elastic-7: after a fatal logged record, `state get` and `state erase` never worked

**Found by** a model's independent test of 0.4.0.

**Cause.** Only failures with a back-off counted toward a blocked replay, and a failed job never had one.

**Fix.** One fatal failure of a record blocks the replay. The record's first failure already makes the next attempt commit an empty step, so the first command succeeds.

**Left.** A record that ends its process also ends a command that replays it. It must be skipped first (elastic-4).

**Test.** `LoggedRecordScenarioTest.pinsStoredStateAfterCommandHasRepeatedFatalFailure`.

**Cost.** One more commit in the first recovery after a record has failed.
