# File connectors

None of these choices was decided by a measurement. The figures of the result are in docs/guide/connectors.md.

## Source

**Parsing.** Splitting lines by hand would allow a seek on recovery, but needs code for byte order marks, UTF-16 and lone CRs. One Jackson
parser over the whole file does all that and counts lines. So the offset is the line number, which also locates a function's exception,
and a recovery scans up to it. Two things were wrong at first: a file that is only a byte order mark is shorter than the four bytes that
Jackson examines, and a truncated line is reported on the next one unless the parser's current line is compared with the value's first.

**Identity.** Size and modification time differ between copies on several machines. Size and a sampled checksum miss an edit in the
middle, after which a finished job would silently keep stale output. The identity is a CRC-32C of the whole file, and the number of files.
The price is one more pass, and that correcting a malformed line means starting anew.

## Sink

**Fencing.** A former writer may be paused at any instruction.

| Option | Why not |
|---|---|
| A file lock around each commit | A paused holder blocks the takeover. |
| Numbered commit files, created exclusively | After old ones are deleted, a paused writer can create its number again. |
| Appending to one file | Readers see partial transactions, and an open descriptor cannot be fenced. |
| The successor renames the writer's private directory | Chosen. |

One race remains after that rename: the former writer may be inside its own rename, with the paths already resolved. The successor
deletes the temporary commit file before it reads the commit record, so that rename has either happened or fails.

The cost is one file per transaction, and five fsyncs.
