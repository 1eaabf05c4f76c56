# Without TLS, a readable key was accepted, and HTTPS failed silently

Found by a model's independent test of security and monitoring.

**Symptom.** The node started, and closed each HTTPS connection without a log line.

**Cause.** The key was checked only when a client chose HTTPS, and the exception was discarded.

**Fix.** Loading the credentials checks the key's mode. Any other failure to load the certificate, such as its expiry, is logged once.

**Test.** `NodeProcessTest.refusesReadableKeyWithoutTls`. **Cost.** None.
