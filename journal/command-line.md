# The command, the distribution and local clusters

All times are single runs on a 32-core machine that other work kept at a load average of 40 to 50, so they are upper
bounds. Options without a number were rejected by reasoning, not by measurement.

## Where `./keylane` builds

A JVM opens its jars lazily, so a rebuild in `target/` can break a node long after its start, and so can `mvn clean`.
`./keylane` therefore builds a copy of the sources and moves the result to `.build/distribution-HASH`, which is never
modified. A later build deletes it only if no process names it in its command line. The price is a full build after each
change: 6 s here. The checker and the Flink baseline use the same function.

Making the Flink baseline a child of the root pom silently changed its libraries: kafka-clients 4.2.0 to 4.4.0, Jackson
2.18 to 2.22, and slf4j-api 1.7 to 2.0 beside a 1.7 binding. A comparison of the two class paths showed it. Its pom now
pins the versions with which it was measured. It has the formatter and Error Prone, but not NullAway: many of the findings
were fields that Flink initializes in `open`.

## Recognizing a node's process

`cluster.json` outlives its processes, so a pid alone could kill a stranger. `ProcessHandle.Info.startInstant` derives from
the wall clock and `ProcessHandle.isAlive` is true for a zombie, which a container without an init process never
collects. The commands compare the boot id and the start ticks from `/proc` instead. This ties them to Linux.

## JVM options of a deployed node

The heap depends on settings that only Java parses. Parsing them again in the script would duplicate the logic, and a
supervising JVM would hide the node's pid from systemd. So a first JVM writes the node's command line and the script
executes it. The heap formulas are starting values, and are not tuned.

## The demo on 2 cores

Ten or eleven JVMs share the cores. Both runs used `taskset -c 0,1` and passed `verify`.

| Compiler | Whole demo |
|---|---|
| C1 and C2 (the nodes' default) | 161 s |
| C1 only | 81 s |

The demo and its checker use C1 only; without `taskset` it takes 58 s, of which 42 s is the paced input. Two demos that
ran at once had 4.5 GB resident together, in the middle of their load.

## State export

One thread renders while 32 shards each have one page in flight, so memory does not depend on the reader of the output.
The state of `faults.properties` (2.9 million entries, 473 MB of JSON) took 16 s under `remote` latency.

`state get` must turn text into a key, but a `Serializer` does not expose its type. Adding that to the API would burden
every custom serializer for one tool. The command decodes one stored key of the operator to learn the class instead.
