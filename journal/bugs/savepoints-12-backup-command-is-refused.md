# `keylane backup` refused the arguments of `savepoint create`

**Found by** a model's independent test of release 0.4.0 (savepoints-12).

**Cause.** The name was an alias of the group `savepoint`.

**Fix.** Both names now run `CreateSavepointCommand`.

**Test.** `ObjectStorageIT` saves with `keylane backup`. With the alias restored, it fails with "Unknown options".

**Cost.** The undocumented `keylane backup create` and its siblings are gone.
