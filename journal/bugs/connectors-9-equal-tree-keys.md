# Equal JsonNode keys had separate state

**Found by** a model's independent test of the connectors. `{"bank":1,"id":2}` and `{"id":2,"bank":1}` each counted 1.

**Cause.** The mapper sorts the entries of a map, but not the fields of a tree.

**Fix.** A key's trees are written sorted. Keys that an earlier release began to store keep their bytes, by the marks of [upgrade-4](upgrade-4-zoned-json-keys.md): sorting them would lose their state, and refusing them, as suggested,
would stop an unchanged job. Such a job needs the export and import of the changelog, since only it can merge two values of one key.

Jackson's nodes for `1.0` and `1.00` are equal too. `TreeKeys` writes a decimal in a key's tree without trailing zeros, but with one decimal place, since the node of the integer `1` is not equal to them.
A function therefore reads an equal node from its key, which may have another scale. A `BigDecimal` outside a tree keeps its scale, as its equality does.

**Tests.** `StoredKeyTest.sortsTheFieldsOfATreeUnlessAnEarlierReleaseStoredIt`, `writesEqualTreesWithDifferentScalesAsOneKey` and `keepsTheScaleOfADecimalOutsideATree`.

**Expected failure.** `StoredKeyTest.failsToWriteEqualTreesAsOneKeyInStateOfEarlierRelease`.

**Cost.** One sorted copy of each object in a key; not measured.
