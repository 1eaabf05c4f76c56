# One null map key made an export fail

**Found by** a model's independent test of the data tools. `state export` exited with 1 for the whole job, because one stored record had a map with a null key.

**Cause.** A map was always a JSON object, whose field names cannot be null. Two array keys with equal elements, and two components with the same snake case, also gave JSON that no import accepts.

**Fix.** `MapJson` writes a map whose keys have no distinct names as an array of pairs. A record whose components collide in snake case uses their Java names. See [the record's JSON](backup-5-annotated-record-components.md).

**Test.** `ValueJsonTest.keepsMapKeysThatHaveNoFieldName`, `keepsMapKeysOfEachType` and `keepsComponentsWithTheSameSnakeCase`. **Cost.** None measured.
