# An edit of an export silently skipped one entry

**Found by** a model's independent test of the fixes of JSON, dead letters and exports. A `sed` pattern that ended with `}$` converted 19 of 20 totals, and the import succeeded.

**Cause.** The last entry ended with CRLF, as a mark against [truncation](tools-lead-truncated-export.md).

**Fix.** The mark is gone, and each line ends with LF. A space within the last entry or a final blank line would be lost to `grep`, and the import would then refuse a correct edit.

The output of `jq` 1.6 was also refused, since it rounds the watermark `Long.MIN_VALUE` to -9223372036854776000. A time in the header that rounds to the double -2^63 or 2^63 is now read as the least or greatest time.

**Tests.** `ExportRoundTripTest.acceptsFilteredExportWithAnyEndOfTheHeader` and `readsTimeLimitsThatWereRoundedToDoubles`.

**Cost.** An export that is cut exactly at a line end is accepted again.
