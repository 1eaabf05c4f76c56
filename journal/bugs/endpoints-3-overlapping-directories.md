# endpoints-3: two file sinks that reached one directory replaced each other's files

**Found by** a model's independent test of the connectors of 0.4.0. With `create(output, "alerts", format)` and `create(output.resolve("alerts"), format)`, 21 of 40 results remained.
With a symbolic link to the root, the job never started.

**Cause.** Destinations were compared by the text of their roots. Two of them numbered their files alike, and a rename replaces its target. Two subdirectories of one root that are links to each other lost files in the same way.

**Fix.** `Destination.identifyTargets` declares what the open sinks write, and `DestinationOverlap` refuses a job with two equal identities before it reads or publishes anything.
A directory's identity is its file key, which is also equal through a bind mount. Nested roots that share no directory keep working.

| Rejected | Fault |
|---|---|
| Real paths as `getSystemId` | Workers must agree on that id, but may mount a directory at other paths. It also misses subdirectories. |
| Merging the destinations | Stored outboxes name their destination by index, and a graph is built without I/O. |
| A further field in the file names | It changes a documented format for all jobs, and two roots with one `.keylane/` would still fence each other. |

**Limits.** Files that 0.4.0 has replaced are gone; only a restore with `--repeat-output` writes them again. A link that changes while the workers run is not seen.
Two different jobs with such paths replace nothing, because their file names differ, but if they start together neither may refuse the other's output.

**Test.** `OverlappingDirectoriesTest`.

**Cost.** One `stat` per directory and task at a worker's start.
