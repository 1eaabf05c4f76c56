# A second erasure gave up after 15 s, whatever `--timeout` was

Found by a model's reading of the code, in an independent test of the operator's tools.

**Cause.** One timeout covered the wait for another editor and the wait for the job's output. The second must be short, because the job completes no checkpoint meanwhile.

**Fix.** The wait for another editor lasts up to `--timeout`, or an hour for `lower-watermark`. The 15 s start after it.

**Test.** `ToolSessionTest`. **Cost.** None known.
