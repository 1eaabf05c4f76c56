# An export that was cut at a line end imported as complete

**Found by** a model's independent test of the operator's tools, as a lead from reading the code.

**Cause.** An export has no trailer, and the command's buffer could end at a line end when it failed or was killed.

**Fix.** `PartialLineOutput` ends each write within a JSON object until the export is complete, so the import refuses what an interrupted command leaves. A complete export has the same bytes as before.

**What remains.** A file that something else cuts exactly at a line end, such as a full disk, an interrupted copy or a partial write to a pipe. It has the same bytes as an export from which a user has removed the last entries, and
that must be accepted.

| Rejected | Fault |
|---|---|
| A trailer | Programs take each line after the header for an entry, and filters such as `jq 'select(...)'` drop it. |
| A count or a checksum in the header | It refuses each filtered or extended export, and takes a second scan. |
| A space after each line but the last | It refuses the parts of `split`, and the output of `grep` and `sort`. |

**Test.** `ExportRoundTripTest.refusesOutputOfExportThatIsInterruptedAroundLineEnd`.

**Expected failure.** `ExportRoundTripTest.refusesExportThatIsTruncatedAtLineEnd`.

**Cost.** One more copy of the output in memory; not measured.
