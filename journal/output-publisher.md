# Output publisher

## Problem

Opening a stream fences its earlier writers, whoever opens it. A worker that was paused before it opened its stream can
therefore fence its own successor, at any later time. Fencing alone does not decide who may publish.

## Rule

Every writer reads the stream's progress after it has fenced, and each transaction stores new progress. So whoever holds
the stream continues exactly where it is. What it may do depends on the attempt in that progress:

| Stored attempt | Meaning | Action |
|---|---|---|
| Missing or below the parent's | If the parent attempt had this stream, it wrote a start marker before its first checkpoint. | Fatal if it had the stream; otherwise nothing to finish |
| The parent's | Part of its output may remain. | Publish the rest; fatal if the progress is past the parent checkpoint |
| Between the parent's and this one | That attempt had the same parent, and wrote its marker after finishing the stream. | Nothing to finish |
| This one or later | This worker is stale, or the coordinators lost their log. | Publish nothing |

A stale worker costs its successor one attempt: the successor's next transaction fails. Reopening the stream instead was
rejected, because a writer that is fenced cannot tell whether it is the stale one.

Progress names the next record, so a whole epoch is (epoch + 1, 0). Records are therefore parsed on the main loop only
when a transaction splits an epoch.

## Checks

200 seeds run failing takeovers, lost commit responses and workers that start late. Planted bugs:

| Bug | Failing cases of 210 |
|---|---|
| Ignore the record index of the progress | 12 |
| Merge outbox pages beyond the shortest one | 175 |
| Ignore progress of a later attempt | 1, the directed test only |

## A wrong guess

The first test of whole workers lost 3 to 42 of 1,000 records in 4 of 10 seeds. The guess was that a small epoch budget had
paused the source before the last checkpoint. Further checkpoints changed nothing. The cause was the fake storage node: a
third replica that had missed an epoch answered an outbox request without it. The publisher cannot notice that, since empty
outboxes are omitted. Exactly-once output rests on the rule that such a replica refuses.

## Known limit

A job with checkpoints cannot gain its first sink: that looks the same as deleted progress records.
