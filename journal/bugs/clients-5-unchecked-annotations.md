# More Jackson annotations changed keys or state unchecked

**Found by** a model's independent test of the clients. A key that gained `@JsonIdentityInfo` lost its count, and a field that gained `@JsonSetter(nulls = FAIL)` failed each key whose stored value was null.

**Cause.** The formats described only some annotations.

**Fix.** `OtherAnnotations` describes the remaining ones that change the JSON, with their attributes. A format also has unwrapped single elements, filtered map keys, `@JsonKey` and, for keys, `@JsonAnyGetter`.
Declarations that only refuse or drop stored data may be removed, but not added: null checks, skipped null elements, `READ_ONLY` and adjusted offsets.
`nulls = SKIP` and `AS_EMPTY` remain allowed, since they lose no value, and are the way to make a field optional.

**Tests.** `StoredDeclarationTest.refusesAnnotationThatChangesTheBytes` and `refusesToAddButNotToRemoveAnnotationThatLosesStoredData`.

**Cost.** Such a change is refused even if no stored value has a null.
