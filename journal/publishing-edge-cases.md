# Publishing to Kafka: rules for rare cases

These rules complete [Publishing](../docs/internals/publishing.md). Each came from a fault test; [bugs](bugs) has the reproductions.

## Deleted topics

Kafka commits a transaction whose topic was deleted, and writes the marker to its successor. A writer therefore has the leaders confirm the topic ids after the markers, as does a takeover after its lookups. A takeover repeats the last transaction in a recreated topic unless its process or the coordinators know it as published. An import is refused if its pending output is in that transaction.
Kafka 4.0 appends a batch to whichever topic has its name. A takeover therefore continues the old topic's counts and sequences in a recreated one, if that has state of the stream's producer id or `metadata.version` permits such a broker.
With that version, a writer also confirms the ids before each commit. A takeover counts a committed transaction's records in the recreated topics, and stops if they have only some.

## Removed markers and exhausted epochs

A marker decides a partition's records only if it has their transaction's epoch, or follows them or the stored offset without a missing offset. Where
retention, compaction or the topic's deletion has removed it, the transaction's other markers decide:

| Other markers | An existing topic | A deleted topic |
|---|---|---|
| A commit marker | Published | Published |
| The progress record's abort marker | Published again | Published to the new topic |
| Neither, or both | The job stops | As above, by whether one is a commit marker |

Compaction removes aborted records, and retention removes markers. A takeover that finds a progress record whose marker may disagree with its output therefore first
stores a **replacement** under another key and outside any transaction. Two coordinators can also decide one transaction differently. The writer reads the markers
after a repeated commit request, and a takeover where their coordinator epochs differ.

A coordinator writes markers only for the present producer id, which Kafka replaces after 32,767 epochs. With 64 epochs left, the writer
checks that no marker is missing, and uses them up with empty transactions. If failed takeovers have used them instead, the next one sends the
abort marker to the partition's leader, which needs Alter on the cluster.

A transaction must commit within `transaction.timeout.ms`, also under a quota. A writer's publications start at 256 KiB, or 16 KiB after an abort.
The limit becomes twice the size of one that took under a quarter of that timeout, and half the size of one that took over half of it.

## Claims

| The topic's claims under the job's name | Result |
|---|---|
| Include one of this instance | Nothing is written. |
| Are absent or of discarded imports, or the instance's stream 0 already writes the topic, as after an upgrade | Claimed |
| End with the replaced job or the state's source, whose progress the import or restore has checked | Claimed |
| End with any other instance | Refused without `--repeat-output` |

A claim stores the offset up to which its instance has checked the others. It is void if a valid claim of that topic lies between that offset and its own, so one of two racing instances wins.
Releases before 0.4.0 stored no job name, so until a topic has a claim under any name, the last instance whose stream 0 wrote it counts as its claimant. A retired instance claims nothing.

## Restores and imports

| A restore, or an import into another cluster, finds | It stores |
|---|---|
| Streams that write one of its topics | A marker in each, which stops the original job |
| No stream | A **reservation** in stream 0, which stops the original job only if that writes one of the restored job's topics |
| `--repeat-output` | A reservation in a stream of the id `INSTANCE-continued`, which only later restores read |
| A job that it replaces with `--repeat-output`, as does any import | A reservation in `INSTANCE-replaced` with that job's last epoch. It does not apply to a later savepoint, which shows that the command failed. |

Assignments name the cluster's last 64 discarded imports. A takeover replaces their markers with the progress at their savepoint.

## Lost writes

Without producer state, or with the older one that a new replica builds from a compacted log, the log is read at the offset of a confirmed record. Each checkpoint also stores the last published epoch with output of each stream, which shows a progress
record that is older than the retained outboxes.

The job also stops if its state is older than its output. An attempt after the parent checkpoint's has completed no checkpoint, so its only possible progress is
its start marker, directly after that checkpoint and with no more streams than the job knows.
