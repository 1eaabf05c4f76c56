# listed-13 (tools-lead-truncated-export): an import accepted an export that had lost a file or its end

**Found by** a model's test of the known issues of 0.4.0. A split export in which one part had overwritten another lost 100 of 400 entries. So did a truncated file to which new entries were appended.

**Cause.** The import compared only line counts.

**Fix.** The header of format 5 has `entry_checksum`: the sum of a hash of each entry's key and map key, index or tag, a sample of those hashes, and hashes of the key formats. `ExpectedEntries` accepts:

- files that together have exactly the count and the sum, in any order;
- a header's file whose first `entry_count` lines have the sum, whatever follows;
- a header's file that has all sampled entries, of which one has moved down, because lines were inserted.

The hash is of the stored bytes, so names, values, times and the JSON's layout can be edited as before. Only the sampled hashes also have the names (claims-1). If the importing job has replaced a key format, the bytes differ by design, and only the count applies.

| Rejected | Fault |
|---|---|
| A hash of whole lines | It refuses renamed operators, converted values and each program that writes JSON differently. |
| A number in each line | Programs compare the entries of two exports. |
| A second sum over the values, of which one must match | It would permit edited keys, but an overwritten part of equal counters passes it. |
| Only the exact prefix | It refuses an export with inserted lines, which the manual permits. |

**The sample** was first only the last entry, so an appended line for that entry hid a truncation. Now it has the last 32 entries, which the export writes last, and the 16 with the least hashes.
A truncation of up to 32 lines passes only if each lost entry has a line again. A longer one needs lines for all 32, and must have spared the 16.
Samples at growing distances from the end were rejected, because the two scans of an export interleave the shards differently.

**No header can exclude the rest.** The manual of 0.4.0 permits any number of inserted lines, so the import must decide whether the exported set is within a larger one. Take two exports of equal size that differ in some entries and have the same header.
A file with all entries of the first, and further lines, must pass, although it is also the second with lost and inserted lines. So all such exports need different headers, which takes bits in proportion to their size. The guarantees list this case.
A changed value equals an edit.
Exports of 0.4.0 have no checksum.

**Test.** `EntryCountTest`.

**Cost.** One hash per entry in the export's first scan and in the import. The second scan holds back 32 entries, and the header grows by 384 characters. Who edits keys without changing their format, or sorts an export after extending it, must remove `entry_checksum`.
