# A missing primitive read as 0 if its setter checked a range

**Found by** a model's independent test of the connectors and codecs. The setter mapped each number outside 700 to 9999 to 0.

**Cause.** No [probe](bug-codecs-lead-derived-primitive.md) was in the range, so the field seemed to follow from the others. No finite set of probes covers all setters.

**Fix.** If the getter returns the same as for a new instance, a further probe changes that instance's primitive fields directly, and then binds the input. The getter must be unaffected.
A class with a builder or an annotated constructor has no instance before its input. There, a 0 in the primitive field of the property's name counts as missing.

Comparing only with a new instance was rejected, since it refuses `{"items":[]}` for a derived count.

**Test.** The `merchant` and `terminal` rows of `WrittenInputTest`.

**Cost.** One more binding of such input; not measured. With a builder or constructor, a 0 that another setter stores is refused unless the field has `@JsonSetter(nulls = SKIP)`.

**Left.** A setter that discards all probes still hides a missing field if it stores a reference, or, with a builder or constructor, a field of another name or with another initial value.
That equals a setter without effect for every probe, so it cannot be decided. `WrittenInputTest.refusesMissingPrimitiveWhoseSetterDiscardsAllProbes` is its expected failure.
