# lake-1 to lake-3, parquet-1: tables whose metadata decides what their files mean

**How it showed.** A renamed Delta Lake column gave another column's values, a shallow clone and a table with a missing file lost rows, and a Hudi directory gave superseded rows. None had an error.

**Cause.** The source listed a directory, and then asked a partial reader of Delta's log whether each file was current. That cannot see a file that is elsewhere, a schema or a protocol. Other formats were not recognized.

**Fix.** A table lists its own files (`LakeTable`), also if the source names a part of it or a symbolic link into it.

| Format | Treatment |
|---|---|
| Delta Lake | Delta Kernel replays the log: 3.6 MB of jars beside Hadoop's 80. The project's reader still reads the pages, so its memory limit and row offsets stay. A file's identity includes its deletion vector and column mapping, so a recovery cannot read other rows. |
| Hudi | Accepted if each file group has one committed base file, without log files, replacing commits or schema evolution on read |
| Iceberg | Accepted if the directory has as many files and bytes as the current snapshot, without delete files or renamed columns. The highest version in `metadata/` counts as current; only a catalog could know better. |
| Spark streaming output | Accepted if its log names each file |
| Paimon | Refused. Its table directory was never readable. |

**Rejected.** Extending the own log reader: checkpoints, sidecars and table features are Kernel's job. Libraries for the other formats: each is far larger, and an export does the same. Refusing them all: tables that only append were read correctly.

**Checked** once against the 59 tables of the delta-rs test data that delta-rs opens, many of them written by Spark. For 45, the string and integer columns equal those that delta-rs reads, and none differs.
One has no reference. Five are empty, and seven lack a file. The last has a binary partition column, which was decoded as Base64, and is now refused. The Hudi, Iceberg, Paimon and Spark layouts in the tests are handwritten.

**parquet-1.** A repeated map key now has its last value, and a list's element may have one repeated field, as the specification says. A local timestamp names no instant, so it binds to a number or a `Date` only with `withLocalTimeZone`.

**Tests.** `DeltaTableTest`, `LakeTablesTest`, `ParquetFormatTest`.
