# recovery-4: an import checked a log whose newer commits were about to be restored

**Found by** a model's independent test of the fixes to recovery and imports.

**Symptom.** With old coordinator directories and one holder of the backup down, `import --replace` was accepted and repeated output.

**Cause.** `GET /output` answered from the log while the leader waited for that holder.

**Fix.** It answers 503 until the restoration has ended, and the command waits. For a job in `LOG_LOST`, an import needs `--repeat-output`.

**Test.** `LostJobScenarioTest.describesNoOutputWhileNewerBackupIsPending`.

**Cost.** None.
