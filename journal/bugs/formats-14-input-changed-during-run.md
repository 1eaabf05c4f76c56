# Lines and files that were added during a run were ignored

**Found by** a model's independent test of formats and files. The run exited with 0 and had results for 20,100 of 20,150 lines.

**Cause.** A reader checked each file only before and while it read that file.

**Fix.** Before a reader ends its last partition, it waits until the task has taken all its lines. It then compares the whole input with `InputSnapshot`, which the worker's discovery took. The last reader of a source therefore sees
every change up to the source's end. A file with a new time but the same checksum is no change.

**Test.** `JsonLinesSourceTest.refusesChangeOfAnotherFileBeforeTheLastRecord`.

**Cost.** One more listing per reader, with the attributes of each file; not measured.
