# Scans beside large values ended all storage nodes

Found by a model's independent test of the state service.

**Symptom.** `isEmpty` on new keys of a shard with 15 MiB values caused `OutOfMemoryError`, with default settings.

**Cause.** A scan held one whole block of each run, and a block is as large as its value. Sixteen readers did so at once, and only their results were counted, afterwards.

**Fix.** A cursor keeps only the head of a large block, and loads the value when its entry is returned or written. The first visit verifies the block's checksum in pieces, and a cache of 1 MiB keeps the heads.
This also bounds merges and comparisons. A scan reserves the memory for a value of 1 MiB or more before it reads it; otherwise its page ends, or it is refused.

**Rejected.** Skipping runs by the index alone: a separator is only a prefix of the key. Reading the head without the rest: it would be unverified.

**Test.** `LargeValueTest`. **Cost.** A large value whose head is not cached is read twice; not measured.
