# JSON state of 0.1.0 was unreadable in 0.2.0

**Found by** a model's independent test of upgrades. A subtype's removed field, or a visible type id, failed each record of the key with "the unknown field seems to replace it".

**Cause.** A check at each read stood in for the check at start where no format describes a class. It applied to every class, took 0, false and null for a missing field, and counted fields that Jackson
writes itself. The formats of 0.1.0 describe no subtype. The checks of input also refused stored `NaN` in a `Number`, raw numbers and an empty `Pattern`.

**Fix.** The check applies only to a class that the declared format does not describe, only to a field that the text lacks (`FieldTracker`), and never to a type id or an appended field. It skips
values of 0.1.0. For that, the history of a JSON state now always repeats the format at which it leaves 0.1.0. Stored values bypass all checks of input ([formats-13](formats-13-unreadable-json-state.md)).

The check also passes if the unknown field is null, or has a JSON type that the missing field cannot have written. A visible type id on a property of type `Object` was still taken for an unknown field, and no longer is.

One case remains: a subtype that only its class name identifies, which lost a field and gained one of the same JSON type on 0.1.0, in a job that has since run on 0.2.0. Take a second job, which stored `issuer` on 0.2.0 and then
renamed it to `note`. Both have the same catalog, class and bytes. The first must read `note` as null, and the second must not, since its next write would destroy the value. Failing is the choice that loses nothing.
The read fails with both names, and `@JsonIgnoreProperties` resolves it.

**Tests.** `StoredJsonTest.readsSubtypeWithoutFieldThatTheFirstReleaseRemoved`, `readsUndeclaredSubtypeIfNoAddedFieldCanHoldTheRemovedValue` and `readsBackStoredAndExportedValue`.

**Cost.** A subtype's field that is renamed in the first start after 0.1.0 now reads as null instead of failing; see [known-11](known-11-undetectable-changes.md).

**Expected failure.** `StoredJsonTest.failsToReadUndeclaredSubtypeOfTheFirstReleaseAfterARunOnTheSecond`. The history and the bytes equal those after a rename on 0.2.0, where a successful read would silently drop a value.
