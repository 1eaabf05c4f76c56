# broker-8: temporary files in a hidden directory stopped the job

**Found by** a model's independent test of the connectors.

**Symptom.** While another program created and deleted files in `input/_temporary`, the job failed with "it does not exist".

**Cause.** The listing entered hidden directories, and filtered afterwards.

**Fix.** It skips them, and ignores the failures of hidden entries.

**Tests.** `JsonLinesSourceTest.ignoresHiddenFilesThatVanish` and `entersNoHiddenDirectory`.

**Cost.** None.
