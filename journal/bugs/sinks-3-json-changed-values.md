# JSON input was accepted with a changed value

**Found by** a model's independent test of the connectors. The cases marked * were found while fixing the others.

| Input | Cause | Fix |
|---|---|---|
| A field and its alias, or a name in two cases*: the last value won | Duplicates were compared by name | They are compared by property. Equal values are accepted, since producers write both names during a migration. |
| In a `@JsonMerge` property: a misspelled field, a scalar for an object*, a rounded array element*, two names of one map key* | The checks did not override the method that reads into an existing value | They do. A missing field still keeps its initial value, which is the purpose of that annotation. |
| An integer beyond 2^53 for a constructor's `double`, a long fraction for its `BigDecimal`*, `"12"` for its `long` | Jackson converts these without a deserializer | They are checked before the constructor is called. |
| `zh-Hant-TW` had the country `HANT`, also as a map key* | Jackson splits a locale at its separators | A tag with a script or an extension is parsed as a language tag. |

Stored state is read as before.

**Test.** `AnnotatedInputTest`.

**Cost.** An object of a class with aliases needs one lookup per field. Input with both names of a property is parsed again with buffering. Not measured. Keys with a misread locale need a correction in an export.
