# jobs-4: an `Error` in a keyed record's constructor restarted `keylane run` without end

**Found by** a model's independent test of the job API.

**Cause.** The decoding of an exchanged record attributed only an `Exception` to its operator, so an `AssertionError` counted as a failure of the system. The handler of a source's rejected records had the same fault.

**Fix.** Both attribute each `Throwable`.

**Test.** `TaskFailureTest.namesOperatorWhoseRecordThrowsErrorWhenDecoded`.

**Cost.** None.
