# access-5: the message of a static initializer's exception reached the log

**Found by** a model's independent test of the fixes to leaks, erasure and access.

**Symptom.** From the second attempt on, the worker logged a JDBC URL with its password.

**Cause.** The redaction trusted each `LinkageError`, but the JVM copies that message into an `ExceptionInInitializerError`.

**Fix.** That class is not trusted.

**Test.** `RedactedExceptionTest.hidesMessageThatJvmCopiesFromFailedStaticInitializer`.

**Cost.** None.
