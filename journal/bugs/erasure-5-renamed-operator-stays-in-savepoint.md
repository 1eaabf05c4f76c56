# After a renaming, an erasure exited with 0 and left the key in a savepoint

**Found by** models' independent tests: after an import renamed an operator (erasure-5), and after a restore renamed the job (operator-3).

**Cause.** A savepoint without the operator's name counted as having no entries. The list had only the savepoints of the job's present name and instance. Nothing recorded either renaming.

**Fix.** Each import or restore leaves an `InstanceLink` in the coordinators' state: the job's name, the instance whose state it has loaded, and the names that have changed. A savepoint that leaves the list leaves a link too, which covers the restores of 0.4.0.
The list includes the savepoints of each deleted job that is linked to this one. Those of a live job stay out, so that an erasure in a shadow job does not rewrite them.

An export has checksums of the names of each operator and its maps, which survive a search and replace. `RenamedTargets` makes the erasure name a savepoint if an import between the two instances has renamed a target.
It also does if the savepoint lacks a target, and either the import could not verify that name or the savepoint has a name that the job lacks.

A swap leaves the same set of names. No header shows it for maps, and one of 0.4.0 not for operators either; imports by 0.4.0 left no record at all.
For a savepoint on the other side of such an import, `SavepointKeySearch` reads the other operators or maps, and the erasure names those that have one of its keys.

**Tests.** `RenamedTargetsTest`, `SavepointEraserTest.findsKeyUnderOtherNameUntilAnErasureCoversIt`, `ExportOriginTest`, `SavepointRegistryTest`.

**Failed attempts.** The first version took a confirmed removal for a declared operator, and the script still failed.
The second inferred both renamings. It missed a former name that was declared again, and lost the link when the restored savepoint was deleted.

**Rejected.** The names in `entry_checksum` add up to the same sum after a swap of maps with equal entry counts. Naming each savepoint without reading it would fail each erasure after an unedited import.

**Cost.** Such a savepoint must be deleted or forgotten; no command erases under the former name. A map that an import adds beside another one counts as possibly renamed. The search reads the savepoint again, also with `--no-wait`, and also names an operator or map that has the key without any swap. Links take about 100 bytes per import, and are never removed.
