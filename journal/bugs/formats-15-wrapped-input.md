# Wrapped arrays, tar archives and a NUL prefix lost records

**Found by** a model's independent test of formats and files. With dead letters, each run exited with 0: an array in gzip or UTF-16 gave 1 of 100 records, and a file that starts with NUL bytes gave none.

**Cause.** Only a file's outer bytes had their signature checked, tar had none, and Jackson takes leading zero bytes for UTF-32 or UTF-16.

**Fix.** The signature is checked after decompression, and that of an array in each encoding. An array that its first line does not close is refused for any class. Tar, 7z and LZ4 have signatures.
Leading zero bytes that cannot be the start of UTF-16 or UTF-32 text make only their own line malformed.

**Tests.** `JsonLinesSourceTest.namesAJsonArrayInEachEncoding`, `namesTheKindOfCompressedContent` and `losesOnlyTheFirstLineToAPrefixOfZeroBytes`.

**Cost.** The first kilobyte of a gzip file is decompressed twice.
