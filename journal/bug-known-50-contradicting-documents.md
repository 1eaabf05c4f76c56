# known-50: the documents contradict each other in 15 places

**Found by** a model's listing of the documents' promises.

**Open.** The places have not been reviewed. Fixes of other bugs may have rewritten some of them.

**Test.** None: these are contradictions in prose.
