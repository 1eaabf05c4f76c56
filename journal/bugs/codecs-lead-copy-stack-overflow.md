# The copier overflowed the stack on 1,500 linked objects

**Found by** a model's independent test of the formats and the record copier. Release 0.2.0 copied them.

**Cause.** The copier recurses, and had gained a frame per object.

**Fix.** At a depth of 400, it starts again on a thread with a stack of 256 MiB. Beyond 200,000 it fails the job with the cause. A work list was rejected, since record constructors and hash tables need complete objects.

**Test.** `ObjectCopierTest.copiesLongChainOfObjects`.

**Cost.** One short-lived thread per such record; not measured.
