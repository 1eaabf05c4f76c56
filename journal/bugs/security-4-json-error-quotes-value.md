# A deserializer's exception quoted the value

Found by a model's independent test of security, with `@JsonDeserialize` on a field. It is [the same bug](formats-16-json-error-quotes-value.md) as that of a setter, with the same fix and test.
