# Other inputs for six fixes of lost data

A model ran variants of six scripts on real processes, at b61756e5, on shared cores. Each ran once, without a control, and none ran on 0.4.0. It found no bug, but did not reach the fix of erasure-12.

| Fix | Variant | Result |
|---|---|---|
| erasure-1 | 260,000 cards with three maps, one savepoint | The manifest reached 31.9 MB. The savepoint then verified, with only the other 1,000 cards. |
| erasure-1 | Two erasures of 110,000 cards, with 20,000 in both | The savepoint verified, with the other cards. The second command exited with 1 for the 20,000 unmatched keys, so the script did not check that the erased cards were absent. The final manifest had 7 kB. |
| overload-1 | 32,769 files, 3 tasks, a killed worker | 1,024 key groups; all 1,000,000 counts were right. |
| features-5 | 60 keys with 2 to 24 random payments, of which 15% have a currency that `merge` rejects beside the other | 1,827 valid windows were exact. 960 invalid ones gave 960 dead letters, and no state remained. |
| erasure-8 | Each retry gets 409. The delayed write commits during a second erasure. | The first command exited with 1 and named the savepoint. The second noticed the write, and erased from its result. The savepoint verified, with exactly the other cards. |
| listed-12 | A deserializer's `JsonFormat` parses five responses: empty, equal to a field of the record, truncated, and nested 990 and 1,500 levels | 6 attempts; none of 100 records became a dead letter. |
| erasure-12 | Other content of the same size at the same path. Another directory with two files: after three skips, the same with `checkpoint.interval=30s`, and after one skip on one core. | **Inconclusive.** In all four runs a checkpoint preceded the failure, so the job refused the replaced input, and no skip could apply. |

The original script of erasure-12 also passes on that refusal, so its pass does not show that the fix ran.

## Read

- The code: `keepsInputOf` and `PositionPlanner.isDiscarded` (erasure-12), the retry condition of `S3StoreFactory` (erasure-8), and the fallback to `fireFromPanes` (features-5).
- Only the journal entries: erasure-1, overload-1 and listed-12.

## Lead

At one start of a new cluster, a coordinator logged `Cannot serve REQUEST_VOTE`, with a `NoSuchFileException` for the rename of `raft-meta.tmp` to `raft-meta`. It sent no reply, and its vote counted 0.8 s later.
Two threads may have written Ratis's file of the term and vote at once. That is a guess: the cause was not found, and no run tried to repeat it.

## Not run

A kill while the large manifest is committed, a job of 0.4.0 with too many key groups, failing merges beside restarts, skips of Kafka records, and service errors in functions, Kafka decoders or Avro.
