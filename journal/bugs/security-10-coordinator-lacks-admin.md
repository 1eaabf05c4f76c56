# A company certificate's role coordinator lacked admin

Found by a model's independent test of security and monitoring.

**Symptom.** `savepoint create` failed with such a certificate.

**Cause.** Only `init` added the role.

**Fix.** `CertificateScope` adds it, whatever the source.

**Test.** `CompanyCertificateTest.grantsAdminRoleToCoordinator`. **Cost.** None.
