# A renamed JSON key class lost state

**Found by** a model's independent test of the formats and the record copier. So did a key that gained `@JsonIgnoreProperties`. Each count restarted.

**Cause.** The key format had the ids of subtypes, but not that of the declared class, and it listed ignored properties like written ones.

**Fix.** It has the declared class's id, and the properties that the class or the enclosing property ignores or does not include. The id of a state value's own class is still unchecked: concrete classes may become abstract there, which one stored id would refuse.

**Test.** `StoredDeclarationTest.refusesKeyWithAnotherTypeIdOrOtherWrittenProperties`.

**Cost.** Such a change is refused at start.
