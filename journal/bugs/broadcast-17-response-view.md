# broadcast-17: an exception from a batch's response list ended all workers

**Found by** a model's test of external calls. The call completed with a view that parses each element on access, and one was invalid.

**Cause.** `RequestBatch` iterated the job's list in a loop action, outside any guard.

**Fix.** Each access to the list is guarded, and its exception becomes the failure of that request alone, like a null element. Copying the list first would give the valid requests their fallback too.

**Test.** `RequestBatchTest`. **Cost.** Elements are read by index, which is slow for a long `LinkedList`.
