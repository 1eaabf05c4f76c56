# listed-13 (tools-lead-truncated-export): an import accepted an export that had lost a file or its end

**Found by** a model's test of the known issues of 0.4.0. A split export in which one part had overwritten another lost 100 of 400 entries. So did a truncated file to which new entries were appended.

**Cause.** The import compared only line counts.

**Fix.** The header of format 5 has `entry_checksum`: the sum of a hash of each entry's key and map key, index or tag, the hash of the last line, and hashes of the key formats. `ExpectedEntries` accepts:

- files that together have exactly the count and the sum, in any order;
- a header's file whose first `entry_count` lines have the sum, whatever follows;
- a header's file in which the last exported entry has moved down, because lines were inserted.

The hash is of the stored bytes, so names, values, times and the JSON's layout can be edited as before. Only the last entry's hash also has its names (claims-1). If the importing job has replaced a key format, the bytes differ by design, and only the count applies.

| Rejected | Fault |
|---|---|
| A hash of whole lines | It refuses renamed operators, converted values and each program that writes JSON differently. |
| A number in each line | Programs compare the entries of two exports. |
| A second sum over the values, of which one must match | It would permit edited keys, but an overwritten part of equal counters passes it. |
| Only the exact prefix | It refuses an export with inserted lines, which the manual permits. |

**Limits.** A changed value equals an edit. Lines that are lost from the middle of a file pass if more were inserted before its last entry: to show that a set is within a larger one takes bits in proportion to its size.
Exports of 0.4.0 have no checksum.

**Test.** `EntryCountTest`.

**Cost.** One hash per entry in the export's first scan and in the import. Who edits keys without changing their format, or sorts an export after extending it, must remove `entry_checksum`.
