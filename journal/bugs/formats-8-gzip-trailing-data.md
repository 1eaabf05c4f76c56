# A gzip file ended silently at a bad later header

**Found by** a model's independent test of formats and files. Lines appended to a `.gz` file, a newline between members or one changed bit gave exit code 0 with 100 of 1,000 records.

**Cause.** `GZIPInputStream` takes any error in a later header for the end of the file.

**Fix.** `GzipMembers` reads one member at a time, and fails on anything between or after them but zero padding.

**Tests.** `JsonLinesSourceTest.refusesOtherDataAfterAGzipMember` and `readsAllGzipMembersBeforeZeroPadding`.

**Cost.** One inflater per member; not measured.
