# An import changed a tree key with a double

**Found by** a model's independent test of the fixes of JSON, dead letters and exports. It was a lead from library calls: a key with the `DoubleNode` 1.0E7 was stored as `1.0E7`, and imported as `10000000.0`.

**Cause.** A tree that is read has decimals, and only decimals had canonical bytes.

**Fix.** A finite double or float in a tree key is written as its decimal. So -0.0 and 0.0 are one key, as they are in input.

**Remains.** An operator that keeps the key bytes of 0.2.0 stores the double as `1.0E7` and the equal decimal as `1.0E+7`. Both are exported as `1.0E+7`, so the import cannot tell which one the job will look up.
A tree that keeps the notation it was read with was not tried. Removing the operator from the header's `key_formats` gives it canonical keys.

**Test.** `StoredKeyTest.keepsBytesOfTreeKeyWithBinaryFloatsAcrossExport`.

**Expected failure.** `StoredKeyTest.keepsBytesOfReleasedTreeKeyWithADoubleAcrossExport`.

**Cost.** One conversion per such number; not measured.
