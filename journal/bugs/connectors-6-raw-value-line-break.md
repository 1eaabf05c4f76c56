# The file sink wrote a record over several lines

**Found by** a model's independent test of the connectors. Ten records with indented JSON in a `@JsonRawValue` field became 60 lines.

**Cause.** Jackson copies a raw value unchecked.

**Fix.** If its JSON has a line break, `JsonFormat` checks that it is one valid value, and replaces the breaks by spaces. Otherwise the record is refused. That covers exports too. Stored keys keep their bytes.

**Test.** `JsonFormatTest.writesRawValueOnOneLine`.

**Cost.** One pass over the written bytes; not measured.
