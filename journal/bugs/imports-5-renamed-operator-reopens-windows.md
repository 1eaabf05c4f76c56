# imports-5: an import that renamed an operator opened its closed windows

**Found by** a model's independent test of the fix of operator-2, which caused it.

**Symptom.** The operator was renamed in the export's lines, and one partition was idle. A late record then gave a published window a second result.

**Cause.** An idle partition's watermark is below `min_watermark`, like that of a source that was removed. The new name counted as an added operator, which then starts without a watermark.

**Fix.** `OperatorChanges` treats an unlisted operator as possibly renamed if a listed one is missing. An idle partition then restarts no watermark.
If the input is behind for another reason, neither reading is safe, so the import is refused until the header says which holds.

**Tests.** `ExportRoundTripTest.keepsWatermarkOfRenamedOperatorWithIdlePartition` and `refusesAddedSourceIfOperatorMayBeRenamed`.
`refusesAddedSourceUntilHeaderOfFirstReleaseListsOperators` and one case of `refusesUnreadInputForOperatorOfFinishedJob` had such an ambiguous header, and now mark the missing operator as removed.

**Cost.** One more refusal.
