# A P-521 certificate passed the check, and no connection worked

Found by a model's independent test of security and monitoring.

**Symptom.** The nodes started, and never had a leader.

**Cause.** The check used the JDK, but the servers use BoringSSL, which by default accepts no P-521 signature (inferred from its errors).

**Fix.** The start refuses other curves than P-256 and P-384. Netty has no option for BoringSSL's signature algorithms, and using the JDK on the one node would not help, since its peers verify the signature.

**Test.** `CompanyCertificateTest.refusesCurveThatPeersCannotVerify`. **Cost.** None.
