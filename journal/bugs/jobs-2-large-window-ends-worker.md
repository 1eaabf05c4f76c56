# jobs-2: a large `process` window ended the worker

**Found by** a model's independent test of the job API. Release 0.2.0 has it too.

**Symptom.** A window of 2 million numbers ended a worker of 384 MiB with `OutOfMemoryError`, and nothing named the operator.

**Cause.** The window reads each record as a single entry. A record's point reads stay in memory until it finishes, and no limit counted them.

**Fix.** More than one point read per 320 bytes of heap fails the attempt, and names the operator. On that heap, a window of 1,250,000 records fires, and one of 2 million gets the error.

**Rejected.** Reading in pages would not let that window fire: its deletes exceed the limit of one record's writes, which is 1.57 million on that heap. So the tester's script, which expects the result, still needs a larger heap.

**Test.** `TaskMemoryTest.namesRecordWhoseReadsExceedSmallHeap`.

**Cost.** A record with between one read per 320 bytes and the real limit of its heap now fails. That range is not measured.
