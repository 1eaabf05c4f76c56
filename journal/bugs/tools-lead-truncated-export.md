# An export that was cut at a line end imported as complete

**Found by** a model's independent test of the operator's tools. Half an export of the fraud job gave exit code 0 and 5,504 wrong scores.

**Cause.** Nothing in an export stated its length.

**Fix.** The header of format 4 has `entry_count`, and an import refuses fewer entries before it writes its last batch. A filter removes the field.
The export counts in a first scan of the pinned checkpoint, and fails if the second scan differs. An import commits its counts with its position, so a continued one reads nothing again.

**Wrong guess.** A proof said that no mark can help, because a cut export equals a filtered one. It presumed that a filter needs no further step.

| Rejected | Fault |
|---|---|
| Ending each write within an object (`PartialLineOutput`, now deleted) | It covered a killed command, but no full disk or interrupted copy. |
| A last entry that ends with CRLF, a space and CRLF (built and undone) | It [made line tools skip an entry](values-3-export-edit-skips-entry.md). |
| A trailer line, or a field in the last entry | Programs take each line after the header for an entry, and compare entries. |
| Buffering the entries in a file, to count them in one scan | It needs disk space for all state, unencrypted. |
| Counting the lines before an import loads any | An earlier refusal, but each import would read its input twice. |
| Requiring the exact count | It refuses an export that a user has extended. |

**Second bug.** The count was a minimum for the sum of all files, so any large enough additional or repeated file hid a truncation. Now the file with
the header must reach the count alone, or the sum must equal it, as that of a split export does. Counting only the header's file would refuse each split export.

**Limit.** Lines that are appended to the truncated file itself can hide missing ones, and so can other files with exactly the missing number. Exports of earlier releases have no count.

**Test.** `EntryCountTest`.

**Cost.** An export reads the state twice.
