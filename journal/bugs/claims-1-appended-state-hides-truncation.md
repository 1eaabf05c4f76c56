# claims-1: appended lines of another state hid the truncation of an export

**Found by** a model's independent test of the fix of listed-13. An export of 200 counters had lost its last 20 lines, and a second state for the same 200 keys was appended. The import exited with 0 and had 180 counters. Release 0.4.0 has no checksum, and so accepts it too.

**Cause.** A file with more lines than `entry_count` counts as complete if the last exported entry has moved down. That entry's hash omitted the operator and state, so each line with its key passed for it.

**Fix.** The high 32 bits of an entry's hash cover those names. The last entry must match in all bits, and the sum only in the low ones, so a renamed state still imports.

| Rejected | Fault |
|---|---|
| Requiring that entry at the file's end | It refuses a program that adds a map entry after each line. |
| Hashing its value too | A value's bytes change with each compatible change of its format. |

An appended line for that very entry still passed for it, until [a sample](listed-13-export-checksum.md) replaced the single hash.

**Test.** `EntryCountTest.refusesTruncationBeforeLinesOfOtherStateWithSameKeys`.

**Cost.** Who both inserts lines and renames the last entry's operator or state must remove `entry_checksum`, as the error says.
