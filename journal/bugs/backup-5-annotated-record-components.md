# Export and import reset record components with Jackson annotations

**Found by** a model's independent test of the data tools. A component with `@JsonIgnore` was missing from the export, and was 0 after the import.

**Cause.** `Serializers.forRecord` stores each component, but the export's mapper obeyed annotations: `@JsonIgnore`, `@JsonInclude`, `@JsonValue`, a property's access. The import's check compares JSON with JSON, so it saw no change.

**Fix.** `RecordJson` writes and reads exactly the components, through the accessors and the canonical constructor, as the serializer does. Exports have `format_version` 3.

An import tries both forms of a record. It prefers the annotations' names in a file of an earlier version, so that exports of 0.2.0 and keys in scripts still read as before. What such an export omitted cannot be recovered.

A job's own serializer with `getValueClass` has the same fault for ignored and transient fields, and its class may need its annotations. The export reads that JSON back, and fails if the serializer then writes other bytes.
The comparison ignores the order of the bytes, since a set has none. The export also replaces line breaks in the JSON of a `JsonMapping`, which split the entry's line.

**Test.** `ValueJsonTest`. **Cost.** An export parses each value of such a serializer once more; not measured.
