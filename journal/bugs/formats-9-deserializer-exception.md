# An unchecked exception of a class's deserializer restarted the job for ever

**Found by** a model's independent test of files and formats. One bad line gave 20 restarts in 60 s, no record and no line number.

**Cause.** Jackson does not wrap an exception at the root, and `JsonFormat` and `LineBlock` caught only `IOException`. So the whole block of lines failed.

**Fix.** Each exception makes its own line malformed, unless its causes show an outage.

**Test.** `JsonErrorsTest.confinesUncheckedExceptionOfDeserializerToItsLine`

**Cost.** None.

**Superseded in 0.4.0** by [declared invalid records](formats-1-outage-becomes-dead-letter.md).
