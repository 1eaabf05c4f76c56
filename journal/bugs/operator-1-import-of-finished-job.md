# operator-1: an import of a finished job with new offsets read no input

**Found by** a model's independent test of the operator's tools.

**Symptom.** The export of a finished job got the offsets of the next input. The import exited with 0, and the job was `FINISHED` without having read a record.

**Cause.** An offset without a `watermark` gets the header's `min_watermark`, here the end of input. That value also marks a partition as ended.

**Fix.** Such a header is refused, with the edit that lets the job continue. The import does not choose a watermark itself: the end of input has fired all windows, and any lower one lets them fire again.

**Test.** `ExportHeaderTest.refusesNewOffsetsAtWatermarkOfFinishedJob`. **Cost.** None known.
