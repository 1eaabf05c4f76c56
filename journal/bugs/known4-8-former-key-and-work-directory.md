# known4-8: a former key opened new savepoints, and an import left plaintext

**Found by** a model's reading of the manual, and by the leads of an independent test of the savepoints of 0.4.0.

## Rotation

**Cause.** A rotation wrapped the base's data key with the new key. If the former key leaked later, the advice to pass only the new key changed nothing: the base opened with it, and kept the data key.

**Fix.** A data key is wrapped only once. A savepoint reuses one only if the first `--encryption-key` has wrapped it, and with the marker of format version 5, since 0.4.0 did not record which keys had wrapped it before. Otherwise it copies all runs with a new one. That covers `--base`, schedules and interrupted savepoints.

**Rejected.** A key per run would save that copy, but the former key would still open most of each new savepoint.

**Test.** `ManifestEnvelopeTest.opensNoRunWithFormerKeyAfterRotation`.

**Cost.** One full savepoint, and its space, after each rotation and after the upgrade from 0.4.0.

## Work directory

**Cause.** `state import --work-directory` wrote unencrypted runs, which stayed when the operator deleted the export.

**Fix.** The export of an encrypted savepoint has a `work_directory_key` in its header, an HMAC under the data key, so that all exporting machines write the same one. The import encrypts its runs with it. They are unreadable without the export, which has the same state as text.

| Rejected | Fault |
|---|---|
| `--encryption-key` for imports | It can be forgotten. |
| Deleting the runs after the import | A killed command and `--convert-only` leave them. |
| A hash of the input as the key | Each machine would read all files. |

An export that 0.4.0 wrote does not say that its savepoint was encrypted, so its work directory is not.

**Test.** `SavepointExporterTest.encryptsWorkDirectoryOfImportIfSavepointIsEncrypted`.

**Cost.** One optional field in export format 5, and the encryption of those runs.
