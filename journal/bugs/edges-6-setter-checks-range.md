# A missing primitive read as 0 if its setter checked a range

**Found by** a model's independent test of the connectors and codecs. The setter mapped each number outside 700 to 9999 to 0.

**Cause.** No [probe](codecs-lead-derived-primitive.md) was in the range, so the field seemed to follow from the others. No finite set of probes covers all setters.

**Failed attempt.** If the getter returned the same as for a new instance, a probe changed that instance's primitive fields directly. That [refused valid input](engine-1-derived-zero-refused.md).

**Fix.** The probes are the powers of two up to 131,072, 127, -1, -128 and 0.5, or all printable ASCII characters. Each is bound before the input, where it must have no effect, and after it.
An effect there shows that the setter keeps it, so the input has determined the value. If no probe has an effect, a number is missing only if a primitive field of its name is 0.

**Test.** The `merchant`, `terminal` and `visit` rows of `WrittenInputTest`.

**Cost.** Up to 44 bindings per missing number whose setter has no effect, and 190 per character; not measured. Complete input is bound once.

**Left.** A setter that discards all probes equals one without effect, so the field's name decides. It hides a missing number if it stores into another field, and a setter without effect beside a field of its name gets a 0 refused.
`WrittenInputTest.refusesMissingPrimitiveWhoseSetterDiscardsAllProbes` is the expected failure.

## Replaced in 0.4.0: only an annotation makes a primitive optional

No set of probes is complete, and each called the job's setters with invented values. `DerivedFields` is deleted; its buffer remains as `BufferedObject`, for aliases.
Two inferences of the same kind went with it: that a constructor has set a final field, and that a primitive without a getter is optional. The second read a missing amount as 0 if its accessor was not named like a getter.

Stored values and keys never had this check, and `@JsonSetter(nulls = SKIP)` does not change their format.

**Tests.** The `shop`, `transfer` and `limit` rows of `WrittenInputTest`, its `readsStoredValueWithoutPrimitive` and `keepsStoredFormatsIfPrimitiveBecomesOptional`.

**Cost.** A derived or write-only primitive that input omits needs the annotation.
