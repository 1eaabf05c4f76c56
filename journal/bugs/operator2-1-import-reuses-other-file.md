# operator2-1: an import loaded the entries of another file

**Found by** a model's independent test (`tests/repro/operator/import_reuses_other_file.py`). Two earlier tests had listed it as a lead.

**Symptom.** A work directory had the conversion of `corrections-5/part-0.jsonl`. An import of `corrections-7/part-0.jsonl` through it exited with 0, and the job had the first file's value.

**Cause.** A file was identified by its name, size and modification time. Files of one archive or bucket often share all three. The position of an interrupted import had the same gap.

**Fix.** The identity also has the inode and its change time, which `PrivateFiles.readFileId` already provides for savepoints.

**Rejected.** The path misses a file that is replaced in place with its time preserved. A hash of the content makes each machine read all files.

**Test.** `ExportRoundTripTest.keepsNoWorkOfOtherFileWithSameNameSizeAndTime`.

**Cost.** After a move, copy or `chmod` of its files, an interrupted import starts again. Machines share conversions only if their file system gives them equal inode numbers, as NFS does; that was not run.
