# space-4: a brief loss of `java.io.tmpdir` failed each later attempt of a worker

**Found by** a model's independent test of the Kafka source's spool.

**Symptom.** The directory was missing at the first compression. Each attempt then failed with `NoClassDefFoundError`, also after the directory had returned, and the worker did not exit.

**Cause.** zstd-jni extracts its native library in the static initializers of its classes. The JVM never repeats an initializer that has failed.

**Fix.** `Compression` calls the library's loader before it uses one of those classes, so the next attempt loads it again.

**Not examined.** The Kafka clients load their own codecs, and may be the first to use zstd.

**Test.** `CompressionTest.loadsLibraryOnceTemporaryDirectoryIsWritable`.

**Cost.** One brief lock per frame. Not measured alone.
