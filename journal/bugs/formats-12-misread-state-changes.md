# Changes of JSON and Avro state that misread stored values were accepted

**Found by** a model's independent test of formats and files. A changed date pattern swapped day and month, a `List` that became a `Set` lost elements, and an Avro alias read milliseconds as microseconds.

**Cause.** A format described names and types, but not the other declarations that give bytes their meaning.

**Fix.** `FormatAnnotations` attaches those to any type of a structure, and compares them at start. JSON records patterns, zones, locales, numeric units, sets, enum indexes, array shapes, type ids,
unwrapping, `@JsonValue`, declared serializers and aliases. For keys it also records what changes only the bytes, such as inclusion. Avro records aliases, and an alias may only promote a type.

The earlier releases stored no annotations, and their absence cannot be told from "none". So an annotated structure marks its root, and annotations are compared only between two such structures.
An unchanged job starts, and its first checkpoint adds the annotated format to the history. `getFormat` is unchanged, because applications' serializers embed it in their own formats.

Describing a sample value instead of the declarations was rejected: it would depend on the JDK's locale data, and on serializers that encrypt.

A map's key and value also shared one path in the search for re-added fields, so a field that both had was never cleared. The key now has a path of its own.

**Tests.** `StoredJsonTest.refusesOnlyDeclarationsThatMisreadValues`, `AvroEvolutionTest.acceptsAliasOnlyIfItKeepsTheStoredValues`, `StoredKeyTest.refusesAnnotationThatChangesOnlyTheBytesOfAKey`
and `FormatEvolutionTest.readsReaddedFieldOfAMapValueAsDefaultThoughTheMapKeyHasItsName`.

**Cost.** JSON and Protobuf values of an upgraded job take two more bytes, for their format's index. Some harmless changes are refused too, such as the rename of a class in `@JsonSerialize`.
