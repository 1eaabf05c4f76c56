# A renamed JSON key class lost state

**Found by** a model's independent test of the formats and the record copier. So did a key that gained `@JsonIgnoreProperties`. Each count restarted.

**Cause.** The key format had the ids of subtypes, but not that of the declared class, and it listed ignored properties like written ones.

**Fix.** It has the declared class's id, and the properties that the class or the enclosing property ignores or does not include.

A state value's format has the id of its own class too, and all other ids that it reads. The stored id must be among them, so a concrete class may still become abstract if a subtype keeps its id.

**Tests.** `StoredDeclarationTest.refusesKeyWithAnotherTypeIdOrOtherWrittenProperties` and `refusesValueWhoseTypeIdIsNoLongerDeclared`.

**Cost.** Such a change is refused at start.
