# Values that were imported for the next version's field were lost

**Found by** a model's independent test of the operator's tools. `state import --replace` with the classes of version 2 ran beside workers of version 1. After the upgrade, the new field was 0 for each key.

**Cause.** The replaced job's workers continue with the imported state. Their first checkpoint is a rollback, so the upgrade adds the field again, without its values.

**Fix.** `RunningVersionGuard` refuses the import if live workers could read its state but declare another value format. Workers that cannot read it are refused themselves, as before, so an import still
serves to change a TTL or a type. Without live workers, the operator chooses the next version.

**Test.** `RunningVersionGuardTest`. **Cost.** An import with `--replace` pins one checkpoint to read its catalog.
