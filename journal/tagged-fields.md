# Tagged fields for messages and coordinator state

## Problem

Messages, Raft entries and snapshots used the positional serializer of job state. `JobRecord` and `RecoveryPoint` gained
three components while the format version stayed 1, and no test held bytes of an earlier build. The handshake compared a
checksum of all message formats, so any new message forced a stop of the whole cluster.

## Options

| Option | Verdict |
|---|---|
| `.proto` files and generated classes | A second definition of about 90 records, and conversions between the two. Not built. |
| Jackson CBOR or Smile | Field names in each entry, and a further Jackson module ahead of a job's own on the class path. Not built. |
| `protobuf-java` | `lib/` precedes a job's jar, and generated code checks the runtime's version: jobs with their own Protobuf would break. |
| The relocated `protobuf-java` in `ratis-thirdparty-misc`, driven by the records | Chosen. The distribution already has that jar. |

Nested values are groups, not length-prefixed messages. That needs no size pass and no copy, and a truncated value is
detected. Field numbers follow the component order, so a record needs no annotations; a recorded layout in the tests
catches an inserted or retyped component. Its first run caught a required record that had just been added to
`StorageReport`.

Stored values refuse unknown fields. A follower that skipped one would drop it from its next snapshot and diverge.
Defaults are omitted, so a later release stays readable until it uses the new field.

## Data messages

The plan was to keep reads and segments positional. Their per-event bytes are opaque arrays, so the measured cost is
small, and one codec lets these messages evolve too. Thread CPU time to encode and decode, JDK default, one run each:

| Message | Positional | Tagged |
|---|---|---|
| `ReadRequest` with 3,000 bytes | 3,015 bytes, 0.23 us | 3,030 bytes, 0.62 us |
| `StageRequest` with 17 segments of 4,000 bytes | 68,110 bytes, 5.1 us | 68,162 bytes, 9.5 us |
| Class initialization | 237 ms | 210 ms |

At 1,000 bytes per event, that is under 0.1 us of about 20.

## Migration

`Version1Migration` transcodes bytes to bytes from frozen layouts, and knows no record. Its test reads one random value
of each type, written by 0.1.0. That test found my one wrong guess: a boxed `Integer` has a header.

## Other users of the positional serializer

The two Raft call records became tagged. `CommitRecord` of the file sink and the window state records stay positional:
they belong to libraries that jobs link, which must not depend on Ratis. The stored fixtures of 0.1.0 are their check.

## Open risks

There is only one protocol version, so nothing yet selects behavior by the negotiated one. The first release that raises
it must let the leader wait until all coordinators have it.

## A rolling upgrade between two builds

The second build was a patch of the first, with protocol versions 2 to 3 and these additions:

- a field of `FollowerReport` and one of `StorageDirective`, both always set;
- a message between coordinators, sent only to peers that had negotiated version 3;
- a field of each Raft entry, set only while both peers had version 3.

Its `cluster restart` replaced all eight nodes of a cluster with TLS in 66 s, at 1,300 events/s. The checker verified the results of 210,504 records. No
node logged an unknown member, and all three coordinators then received the new message and the new field. The two leader changes had gaps of 752 and 833 ms.

A coordinator that was then started with the first build exited with "Command has no member with number=4", left its log intact, and rejoined with the second.
The handshake discards the negotiated version today, so the first release that needs it must pass it on, as the patch did.

## Reads without tags

"Tags cost nothing per event" was wrong for reads: a response has a few dozen cells, and the reflective codec is cold each time. Beside the first release on the same
cores, at 70,000 events/s, it took 4% of a storage node's samples. The two read messages now have a positional form; `MessageCodecTest` fails if it omits a component.
