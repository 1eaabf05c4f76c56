# Equal JsonNode keys had separate state

**Found by** a model's independent test of the connectors. `{"bank":1,"id":2}` and `{"id":2,"bank":1}` each counted 1.

**Cause.** The mapper sorts the entries of a map, but not the fields of a tree.

**Fix.** A key's trees are written sorted. Keys that an earlier release began to store keep their bytes, by the marks of [upgrade-4](bug-upgrade-4-zoned-json-keys.md): sorting them would lose their state, and refusing them, as suggested,
would stop an unchanged job. Such a job needs the export and import of the changelog, since only it can merge two values of one key.

**Left.** Jackson's nodes for `1.0` and `1.00` are equal, and remain two keys, as two such `BigDecimal` values are.

**Test.** `StoredKeyTest.sortsTheFieldsOfATreeUnlessAnEarlierReleaseStoredIt`.

**Cost.** One sorted copy of each object in a key; not measured.

**Expected failure.** `StoredKeyTest.writesEqualTreesWithDifferentScalesAsOneKey`. Normalizing the scale would fix it, but would change the numbers that a function reads from its key. That was not attempted.
