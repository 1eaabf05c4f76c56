# An export that was cut at a line end imported as complete

**Found by** a model's independent test of the operator's tools, as a lead from reading the code.

**Cause.** An export has no trailer, and the command's buffer could end at a line end when it failed or was killed.

**Fix.** `PartialLineOutput` ends each write within a JSON object until the export is complete, so the import refuses what an interrupted command leaves.

A full disk or an interrupted copy can still end a file at a line end. So `ExportLines` marks the last entry with CRLF, and announces that with a space and CRLF after the header. Before it loads anything,
the import refuses input that has the announcement, but no marked entry in any file. Sorting, splitting, appending and editing keep both marks. A program that rewrites all lines, such as `jq`, removes both, and its output is accepted.
The marked entry is the greatest line, so that sorted exports of one state remain equal.

| Rejected | Fault |
|---|---|
| A trailer line | Programs of 0.2.0 take each line after the header for an entry, and filters such as `jq 'select(...)'` drop it. |
| A field or a space in the last entry | Programs that compare entries, as JSON or as lines, would find a difference. Two end-to-end tests do that. |
| A count or a checksum in the header | It refuses each filtered or extended export, and takes a second scan. |
| A space after each line but the last | It refuses the parts of `split`, and the output of `grep` and `sort`. |

**What remains.** A file that is cut after it was rewritten, or that is one of several parts, has the bytes of a filtered export, which must be accepted. Exports of earlier releases have no marks.

**Tests.** `ExportRoundTripTest.refusesExportThatIsTruncatedAtLineEnd`, `acceptsCompleteExportAfterEdits` and `refusesOutputOfExportThatIsInterruptedAroundLineEnd`.

**Cost.** An edit that keeps the header's bytes and removes or rewrites the last entry is refused until the header ends with LF; the error has the command. Each line is copied up to three more times; not measured.
