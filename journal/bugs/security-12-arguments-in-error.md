# An invalid worker.job-arguments wrote Kafka's password to the log

Found by a model's independent test of security and monitoring.

**Symptom.** Each node that shared the file printed the whole value.

**Cause.** The error for an invalid setting always quoted its value.

**Fix.** A setting can be secret, and its errors then have neither the value nor the parser's exception. The same text could also appear as an unknown name
(after a missing separator or line continuation), in a usage error, or in a job's own refusal of its arguments. Texts that are no names are now hidden, and so are arguments
whose names suggest a credential. A job that quotes a credential under another name is not recognized.

**Test.** `WorkerRoleTest.quotesNoCredentialOfInvalidArguments`. **Cost.** None.

An independent test of this fix found that `password:VALUE`, a typo for `=`, was still quoted. It is masked too.
