# An import changed a tree key with a double

**Found by** a model's independent test of the fixes of JSON, dead letters and exports. It was a lead from library calls: a key with the `DoubleNode` 1.0E7 was stored as `1.0E7`, and imported as `10000000.0`.

**Cause.** A tree that is read has decimals, and only decimals had canonical bytes. Keys that keep the bytes of 0.2.0 store the double as `1.0E7` and the equal decimal as `1.0E+7`, and both were exported as the latter.
A `BigDecimal` such as 1.50 in a field of type `Object` had the opposite problem, in all releases: it was read as a double.

**Fix.** In new state, a finite double or float in a tree key is written as its decimal. So -0.0 and 0.0 are one key, as they are in input.
In all state, a fraction of a stored key is read as the type that writes the same text (`StoredKeyNumbers`), so an export has the stored bytes. An import of an export, `state get` and `state erase` use a key's text unchanged if it is exactly what some key stores.
Any other text is parsed as input, as is each file that an application has written.

**Rejected.** Keeping the text whenever it differs only in notation: a script that rewrites an export turns the `1.0E7` of a `double` field into `10000000.0`, which no key stores.

**Limit.** An export that an earlier release wrote is the same file for both keys, so no import can tell them apart. Export again with this release.

**Tests.** `StoredKeyTest.keepsBytesOfTreeKeyWithBinaryFloatsAcrossExport`, `keepsBytesOfReleasedTreeKeyWithADoubleAcrossExport` and `keepsBytesOfUntypedDecimalInKeyAcrossExport`.

**Cost.** One conversion per such number; not measured.
