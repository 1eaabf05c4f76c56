# A JSON field and its alias with equal values were refused or merged twice

**Found by** a model's independent test of the fix of sinks-3.

| Symptom | Cause | In 0.2.0 |
|---|---|---|
| A record was refused if the second name followed its last component | Jackson had already called the constructor, and failed before the check | Yes |
| `1` and `1.0`, objects in another field order, and a null before a value were refused | The check compared the text of tokens | No |
| A `@JsonMerge` list had its elements twice | Both fields were bound | Yes |

**Fix.** The second, buffered read compares the values and removes redundant fields before Jackson binds the object. It keeps the last, as Jackson does. Jackson's error for a repeated constructor parameter also starts that read. A null after a value is still refused, unless the property skips nulls. Strings are compared as text, so two spellings of one time differ. Stored data never takes this path.

**Test.** `AnnotatedInputTest.acceptsInputWhoseValueIsKept` and `refusesInputWhoseValueWouldChange`.

**Cost.** The second read copies the object once more. Not measured.
