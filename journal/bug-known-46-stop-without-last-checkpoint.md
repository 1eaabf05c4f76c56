# known-46, known-37: exit codes and status that mislead

**Found by** a model's review of the documents and the journal.

| Symptom | State |
|---|---|
| `cluster stop` exits with 0 without a last checkpoint | Documented in the command reference |
| A worker that left on request can be shown as lost | From reading the code |
| `checker verify` misses two correct windows after future-dated input | Observed once |

**Open.** No fix has been tried, and none has a test yet.
