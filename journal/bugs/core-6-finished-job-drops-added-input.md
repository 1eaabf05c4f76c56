# core-6: a finished job dropped all input that an upgrade added

**Found by** a model that tested the core of 0.4.0 (`finished_job_drops_added_input.py`): a window dropped 100 of 100 records of an added source, and so did a pattern after an import. The fix of endpoints-2 had the same hole for raised end offsets.

**Cause.** Existing operators keep the watermark of the end of input. Only imports checked that, and they recognized only windows.

**Fix.** `KeyedFunction.dropsLateRecords` declares it. `OperatorConnections.findLateSource` refuses a version in which a source with unread input reaches such an operator: at a worker's admission, in `cluster upgrade` and in a restore.
The import's check uses the same declaration. The refusal names an import with `--lower-watermark`. Continuing is no option, since the end of input has fired all windows.

**What remains.** Only workers know raised end offsets and further files, so the commands accept them, and the workers are refused afterwards.

**Test.** `StoredPositionTest.refusesFurtherInputOfFinishedOperatorThatDropsLateRecords`.

**Cost.** A job that 0.4.0 has left in this state is refused until its watermark is lowered.
