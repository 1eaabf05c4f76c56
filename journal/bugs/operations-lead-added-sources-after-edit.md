# A skip or an edit made the source of a failed upgrade permanent

Found by a model's reading of the code, in an independent test of the operator's tools.

**Symptom.** After a version that added a wrong source and completed no checkpoint, `skip`, `state erase` or `lower-watermark` made its positions count as checkpointed, so the corrected source was refused.

**Cause.** The attempt without workers dropped `addedSources`, and an editor's commit counted as a checkpoint of the sources.

**Fix.** Such an attempt inherits the list, and only a checkpoint of workers clears it.

**Test.** `JobVersionTest.keepsSourceUncheckpointedThroughSkipAndEdit`. **Cost.** None known.
