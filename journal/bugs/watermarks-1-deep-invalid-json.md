# watermarks-1: a deeply nested invalid JSON record restarted the job without end

**Found by** a model's test of the fix of [listed-12](listed-12-response-in-deserializer.md), which caused it. A job with dead letters read a recursive type. A wrong value at 50 levels became a dead letter, and one at 200 failed 9 attempts in a row. 0.4.0 discarded both, and one at 990.

**Cause.** That fix keeps a record whose error has a truncated stack trace. The JVM truncates at 1,024 frames, which is about 125 levels of the permitted 1,000.

**Fix.** Nodes and `keylane run` record 16,384 frames.

**Test.** `JvmOptionsTest.declaresJsonInvalidAtItsNestingLimit`.

**Cost.** The trace of a stack overflow is up to 16 times as long. A `JobHarness` in a JVM with the default depth still fails for such a record.
