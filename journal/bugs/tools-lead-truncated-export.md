# An export that was cut at a line end imported as complete

**Found by** a model's independent test of the operator's tools, as a lead from reading the code.

**Cause.** An export has no trailer, and the command's buffer could end at a line end when it failed or was killed.

**Fix.** `PartialLineOutput` ends each write within a JSON object until the export is complete, so the import refuses what an interrupted command leaves.

**Failed attempt.** A full disk or an interrupted copy can still end a file at a line end. So the last entry ended with CRLF, a space and CRLF after the header announced that, and the import refused an announcement without a marked entry.
That [made line tools skip an entry](values-3-export-edit-skips-entry.md) and refused filters that removed it, and was undone.

| Rejected | Fault |
|---|---|
| A trailer line | Programs of 0.2.0 take each line after the header for an entry, and filters such as `jq 'select(...)'` drop it. |
| A field or a space in the last entry | Programs that compare entries, as JSON or as lines, would find a difference. Two end-to-end tests do that. |
| A count or a checksum in the header | It refuses each filtered or extended export, and takes a second scan. |
| A space after each line but the last | It refuses the parts of `split`, and the output of `grep` and `sort`. |

**What remains, with proof.** An export that is cut after its line n has the same bytes as the output of a filter that removes the entries after line n, whatever marks the export has. The import sees only those bytes, and must accept the filtered export.
Any mark that refuses the first therefore refuses the second.

**Test.** `ExportRoundTripTest.refusesOutputOfExportThatIsInterruptedAroundLineEnd`.

**Expected failure.** `ExportRoundTripTest.refusesExportThatIsTruncatedAtLineEnd`.

**Cost.** None known.
