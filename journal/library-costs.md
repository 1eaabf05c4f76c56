# State types, connectors and Nexmark against release 0.1.0

All figures are single runs on four cores of a machine with a load average of 70 to 100. The release's `map-page` with 1,000 keys ran at 1.5 million records/s
once and at about 0.8 million under a profiler, so only large differences count.

## Two regressions

| Cause | Evidence | Fix |
|---|---|---|
| The file source created a Jackson parser per line, so that a malformed line affects no other. | Its thread took 2.8 s instead of 1.5 s for 3 million events. | One parser per block for as long as each value ends with its line, and up to four threads. Reading 200,000 orders takes 78 ms, against the release's 120. |
| `checkpoint.interval=auto` fell to 30 ms on a backlog, if the source reported no lag. | `map-page` took 32 checkpoints/s at 0.4 million records/s, and reached 1.3 million at a fixed 100 ms. | A busy task counts as a backlog. `keylane run` uses 100 ms. |

I first suspected the ordered map of recent writes, which led the profile. It only had more checkpoints to serve.

## State types

CPU time per record in microseconds, as worker + storage. The first two columns alternated.

| Operation | Keys | Release | Before the interval fix | After |
|---|---|---|---|---|
| `value` | 1,000 | 0.4 + 0.1 | 0.5 + 0.1 |  |
| `value` | 10,000,000 | 1.2 + 1.8 | 1.5 + 2.3 |  |
| `map-page` | 1,000 | 1.3 + 0.2 | 4.2 + 1.8 | 3.1 + 0.8 |
| `map-page` | 10,000,000 | 7.4 + 11.5 | 12.8 + 18.6 | 10.8 + 15.9 |
| `list-append` | 1,000 | 0.9 + 1.7 | 0.8 + 1.3 | 0.8 + 1.2 |
| `list-append` | 10,000,000 | 0.8 + 1.3 | 0.9 + 1.6 | 0.7 + 1.4 |
| `list-drain` | 1,000 | 4.9 + 1.5 | 5.6 + 2.8 |  |
| `list-drain` | 10,000,000 | 12.8 + 12.0 | 21.4 + 21.6 |  |
| `tumbling` | 1,000 | 1.1 + 0.8 | 1.4 + 1.0 |  |
| `tumbling` | 10,000,000 | 5.9 + 5.8 | 7.9 + 8.7 |  |
| `sliding` | 1,000 | 2.0 + 0.8 | 2.4 + 1.4 |  |
| `sliding` | 10,000,000 | 23.7 + 29.5 | 29.1 + 30.7 |  |
| `session` | 1,000 | 0.7 + 0.1 | 0.9 + 0.3 | 0.8 + 0.2 |
| `session` | 10,000,000 | 5.9 + 5.8 | 11.7 + 11.9 | 10.1 + 8.6 |
| `processing-timer` | 1,000 | 6.0 + 3.1 | 7.2 + 5.0 |  |
| `processing-timer` | 10,000,000 | 6.4 + 2.0 | 7.7 + 4.2 |  |

## Nexmark

3,000,000 events after both fixes, alternating, as wall-clock and CPU seconds. The release's row counts were equal.

| Query | Release | Now |
|---|---|---|
| q3 | 5.9, 15 | 7.2, 19 |
| q4 | 15.3, 35 | 17.8, 43 |
| q5 | 18.0, 52 | 19.3, 55 |
| q8 | 7.6, 19 | 9.9, 23 |
| q11 | 11.1, 23 | 15.7, 33 |

At `fab0c438`, three alternations with a fresh seed each, all verified:

| Query | Release | Now | Median CPU time, ratio |
|---|---|---|---|
| q3 | 8.8, 22 / 6.1, 15 / 6.1, 17 | 10.4, 31 / 9.1, 26 / 7.6, 21 | 1.59 |
| q4 | 15.2, 38 / 14.8, 34 / 15.8, 38 | 18.8, 46 / 16.7, 39 / 16.7, 38 | 1.03 |
| q5 | 17.4, 55 / 16.8, 50 / 18.1, 53 | 19.8, 58 / 20.1, 64 / 21.7, 68 | 1.20 |
| q8 | 5.6, 15 / 5.5, 14 / 7.3, 20 | 9.9, 29 / 8.2, 24 / 8.8, 24 | 1.56 |
| q11 | 9.5, 27 / 8.9, 27 / 10.0, 28 | 7.2, 21 / 8.5, 24 / 8.0, 23 | 0.86 |

System time varied from 1 to 10 s between equal runs. User time is 2 to 8 s higher in the first four; in an earlier profile, the checks of exact JSON binding and the main loops were the largest additions.

## Scans and sessions of cold keys

These two still cost 1.4 to 1.6 times the release's CPU time.

- **`map-page`:** a scan is one message, and each message had gained the tagged codec, a header frame and a second write. With an untagged form and one write for a connection's
  small messages (measured together), it costs 6.9 + 11.3 us, against 7.1 + 12.6 for the release just before it.
- **`session`** costs twice as much: 10.5 + 11.6 against 4.6 + 5.5 us. A closed session now stays for one gap, so that sessions never overlap. That is a second timer, and 7.6 instead of
  4.9 writes per record. Counting due timers for their pacing takes another 8% of the task threads. Neither was changed.

## Variants of users' files

137 variants of six files were run: JSON Lines input, settings, an import, a keys file, a token and a certificate. None was misread or crashed, and each refusal
named its cause. A constructor's refusal named only the exception's class, and now names its source line too. A key with trailing spaces is still reported as
unmatched, because a key may contain them.
