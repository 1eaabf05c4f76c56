# cases-10: Parquet row groups exhausted the heap

**Found by** a model's test with public bug reports. Four tasks with row groups of a million rows ended with `OutOfMemoryError`.

**Cause.** parquet-java loads all column chunks of a row group.

**Fix.** `ColumnPages` reads one page at a time, and parquet-java still decodes and assembles the values. The open pages of a process may take half of its heap; beyond that, the job stops with the file and the remedy.

**Rejected.** The library's reads of row ranges need page indexes, which pyarrow omits by default.

**Test.** `ParquetFormatTest.holdsOnlyOnePageOfARowGroup`. On 309 columns of parquet-testing, the differences from 0.4.0 are the intended ones, and files with empty pages are now read.
0.4.0 returned wrong strings for `nation.dict-malformed.parquet`, whose footer understates its chunks; those are right now.

**Cost.** A damaged page is found when it is reached, and not at the start of its row group.
