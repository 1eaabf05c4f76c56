# operator-5: an import lost a field if the old workers were waiting or paused

**Found by** a model's independent test of the fixes of tools-10 and admin-2.

**Symptom.** An import for version 2 exited with 0, and a worker of version 1 ran it. After the upgrade, the new field was 0 for each key.

**Cause.** The command's guard compared the catalog of a checkpoint, once, and only if the job existed and a worker was alive.

**Fix.** The import passes the schemas of its classes to the coordinators, which compare each worker's registration. A live worker that would discard a state or field refuses the import at its start.
Any other is itself refused until the job's first checkpoint, since a paused worker cannot be told from a lost machine.

**Rejected.** Refusing only the processes that had registered before the import: a supervisor would restart them with the same version.

**Test.** `ImportedVersionTest`.

**Cost.** A version that removes an imported state or field can start only after the import's version has completed a checkpoint, or after a restore with its own classes. The job's record holds the schemas until then.
