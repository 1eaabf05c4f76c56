# Common parse errors in a serde restarted the job for ever

**Found by** a model's independent test of the clients. One value that was not Avro, or JSON with a registry's prefix, stopped all output despite dead letters. Release 0.2.0 discarded it.

**Cause.** The list of data errors from [formats-1](formats-1-outage-becomes-dead-letter.md) lacked what parsers throw most: `EOFException`, `CharConversionException` and other kinds of `IOException`.

**Fix.** An `IOException` describes invalid data if a parser has created it: Jackson, Gson, Avro, Protobuf, or the JDK's data, object, Base64 and zip streams. So does Avro's refusal of a length.
Adding `EOFException` to the list was rejected, since HTTP clients throw it for a closed connection.

**Test.** `ParseErrorAttributionTest`, with the real parsers on foreign and random bytes.

**Cost.** A decoder that runs one of these parsers directly on a socket gets the same exception from a closed connection, and must wrap it in a `ConnectorUnavailableException`.

**Superseded in 0.4.0** by [declared invalid records](formats-1-outage-becomes-dead-letter.md).
