# A schedule confirmed S3 increments that shared a damaged object

**Found by** a model's reading of the manual (known4-7), and shown by an independent test (listed-4). After one changed bit, both kept savepoints failed `verify`.

**Cause.** An increment compared only the sizes of its base's objects.

**Fix.** Each object that an increment shares, from the base or an interrupted command, is read, and a damaged one is uploaded again. A schedule verifies its kept savepoints in the same way.

**The first fix did not scale.** The command read the objects itself: 17 TB per round through one machine, for 30 TB of state. Now `NodeVerifier` sends each object's name to a replica of its shard, and to the next one if that node is unreachable or lacks access.
The node reads it in the queue of its uploads, and at their rate. An object that no node has verified counts as damaged.

| Rejected | Fault |
|---|---|
| ETags or the store's checksums | They are stored at the upload, and do not change with the bytes. The script's flipped bit passes them. |
| A part of the objects in each round | A round would confirm a savepoint, and delete another, on top of a damaged run. |

**Test.** `SavepointSeriesTest.replacesDamagedObjectOfBase`. `ObjectStorageIT.findsDamagedRunOfSeriesWithoutReadingRunsInCommand` gives the command a server of its own.

**Cost.** An increment reads only the changed runs from the nodes' disks, but all others from the bucket. No fix can avoid that, since damage that the store does not report shows only in the bytes.
At the default rate, that takes 0.58 of a full savepoint's time. It was not measured. One more message type.
