# Values, upgrades and leaks

Release 0.1.0 accepted several changes and inputs silently, and then gave a wrong result. Each was treated as a kind of fault.

## Upgrades

**TTL.** A cell stores its absolute expiry, and storage reclaims it without the job's code. Applying a new TTL would need a
per-state shift in every merge, and cannot add a TTL to cells that have none. So the catalog stores the TTL and refuses a
change, and an import recomputes each expiry of an export. Open: a changed event-time function is invisible, and so is a TTL
that changes in the same step as the upgrade from 0.1.0, which stored none.

**A field that is removed and added again.** The history listed each format once, so A, B, A was A, B. It is now a sequence,
and a field is hidden if a version in between lacked it. Before, a rollback kept the field in untouched values and lost it in
rewritten ones. JSON and Protobuf values had no version; they get a prefix only from the second format on, so stored bytes stay
valid. Simply appending to an old history would have been wrong: after a rollback under 0.1.0, current values have index 0
and would have lost their fields. A repeated entry marks where the order begins.

**Renames.** The old check needed the same index, which a reorder or JSON's alphabetical order defeats. Now any removed and
added field of one type count. Removals of states, operators and sources need a confirmation. That is also a setting, because
a rollback runs a jar that cannot be edited. Subtypes that JSON names by class and that nobody lists cannot be checked at
start; their read fails instead of returning null. Protobuf's structure is now checked by number.

**Base64.** Session windows and Protobuf values are exported as bytes, which named a position in the old history and no
fields. They are now written in the declared format, which the header names, so an import converts or refuses them.

## JSON

| Option for misspelled fields | Verdict |
|---|---|
| Refuse all unknown fields | A producer that adds a field would stop the job. |
| Refuse an unknown field if any declared one is missing | The same, whenever an optional field is omitted. |
| Refuse it only if it resembles a missing field | Chosen. One changed letter does not count: payer and payee. |

Jackson's switches were too coarse. Disabling scalar coercion also refuses numbers that an annotation declares as strings.
`USE_BIG_DECIMAL_FOR_FLOATS` would break casts to `Double`. So small wrappers check the token, and step aside for annotations.
A factory's duplicate detection cannot be turned off for one reader, which a class with its own type property needs, so the
reader turns it on. Open: an `Object` field keeps a number's value, but not its Java type or trailing zeros.

CPU time of a read in ns, in three alternating runs on a shared machine with JDK 17:

| Record | 0.1.0 | With the checks |
|---|---|---|
| An order with two items | 339 to 342 | 349 to 410 |
| Seven fields, with a double and an `Instant` | 936 to 984 | 1,182 to 1,214 |
| The same with four unknown fields | 1,188 to 1,346 | 1,627 to 1,699 |

An import does not rely on each library's strict mode. It renders the parsed value again and compares the trees. Unedited
exports are equal as bytes and skip the comparison.

## Mutable records

Streams have no serializers, and requiring one would break jobs. So copies use reflection, and a class whose fields are all
final and immutable is shared. Such a record costs one class comparison per function. Only sources give up their records, so
mutable ones are copied between any two functions, not only at a branch.

## Other defaults

| Default | Verdict |
|---|---|
| JSON coercion and repeated fields | Refused |
| Unknown and missing JSON fields | Refused where they resemble each other |
| A renamed state or operator | Refused until confirmed; so is a renamed source |
| An added field reads as 0 or null | Kept. No stored value is lost, and the job chooses another default in its constructor. A rename no longer passes as an addition. |
| Run-ahead, warm-up and replay repeat user code | Kept. Replay is how recovery works, and state and output stay exact. |
| Exception messages in logs and status | Hidden, except those of Keylane, connectors and the JVM. Masking digits would miss names and tokens. |
| Erasure misses `corrupt-*` | Deleted, once all shards of the node are live |
| Erasure misses savepoints | `--savepoint` rewrites them. The cluster cannot know where copies are, so the command says what remains. |
| Erasure misses retired nodes | Decommissioning wipes a running node. For one that is down, it says so. |
| No encryption at rest | Kept; the volume's encryption does this. |
| `admin.token` on each node | Open. Removing it gains nothing while `cluster.secret` lets the same node read and edit all state. It needs credentials per role. |
| `monitor.token` without TLS on loopback | Kept. It reads metrics, masked keys and failures, which no longer quote records. |

A second erasure in one test found that the purge of a shard without runs never ended.

## Further examples of the same faults

These changed a value without an error, and are now refused. The CPU cost of the new checks was not measured.

| Input | Former result |
|---|---|
| A repeated field in a polymorphic JSON class that has its type id as a property | The last value. Now only the type id may repeat. |
| `2026-02-31` in a `Date` | 2026-03-03 |
| Microseconds in a `Calendar`; a number in a `Timestamp` | Truncated; read as milliseconds |
| A `String` with an unpaired surrogate in Avro | `?` |
| `{"1":"a","01":"b"}` in a `Map<Long, String>`; a `Double` or `Byte` key that its type cannot hold | A lost entry; a changed key |
| A time of day in a `java.sql.Date`; `25:61:00` in a `Time` | Dropped; 02:01:00 |
| Base64 in a `UUID`; `""` in a `UUID`, `Currency` or `ZoneId`; a number in a `URI` | Another text; null; text |

These are now kept: a `Calendar`'s offset, a `Timestamp`'s nanoseconds, a `Time`'s milliseconds, and the day of a `java.sql.Date` in a JVM whose zone is
behind UTC. Values that lost nothing keep their text, so stored keys with them are unchanged. `JobHarness` now copies a mutable record when it is emitted.

A `Set` still reads a repeated element once. That is what its type declares, and a refusal would reject ordinary input.
