# A registry outage turned valid records into dead letters

**Found by** a model's independent test of files and formats. A schema registry refused connections for 8 s. With its serde in a sink or a state, 50 of 100 valid payments became dead letters.

**Cause.** Each exception became a dead letter. Only the Kafka decoder looked for outages.

**Fix.** `FailureAttribution` decides for every step, with two rules.

- A function must not block, so its exception is the record's unless a cause shows an outage. A failed `AsyncCall` is one.
- A codec (decoder, serializer, sink encoder) may call a registry. Its exception is the record's only if the first class in the chain
  that is not a mere wrapper describes invalid data. Otherwise the engine wraps it in `UnattributedException`, which passes through the job's function
  and which no dead letter covers. A stored value that cannot be read is always wrapped.

**Rejected.** One list of outage classes for all steps cannot be complete. One list of data errors for all steps would stop jobs whose functions reject
records with their own exceptions. Decoding an earlier record again as a control proves nothing, since registry clients cache schemas.

**Outages with the class of a data error.** A codec that reported an outage as `IllegalArgumentException` still lost records. Any sign of a service now keeps the record:

| Sign | Example |
|---|---|
| A cause that describes no invalid data | `catch (Exception e) { throw new IllegalArgumentException(e); }` around a client with its own exception class |
| A frame of an HTTP or registry client | A parse error for a proxy's error page |
| A suppressed outage | A failed fallback after a refused connection |
| An `EOFException` while a value is written | [values-1](values-1-closed-connection.md) |

A list of phrases in messages was a further sign, and was [removed](values-2-value-resembles-outage.md).

**Remains, with proof.** Codec A asks a registry that is down, and throws `new IllegalArgumentException("Unknown schema id")`. Codec B has a fixed table, and throws the same for a record whose id is wrong.
Class, message, causes and frames are equal. A's record must be kept, and B's must become a dead letter, as release 0.2.0 documents. Retries cannot separate them either: for any number of retries,
an outage can last longer. The same holds for a function that blocks on a service against its contract, and for a codec that parses a service's broken response itself.

Restarting for each such exception was rejected, since one invalid record would then stop each job that validates in its decoder or in a record's constructor. A control record that fails would prove an outage,
but the attempt after the restart has no control record.

**Tests.** `RecordOutcomeTest.keepsRecordIf*`, `FailureAttributionTest` and `JsonErrorsTest.distinguishesOutageOfDeserializerFromMalformedBytes`.

**Cost.** A record for which a codec throws a class of its own, also as a cause, or whose call always fails, now restarts the job until the code changes or the record is skipped.

**Expected failures.** `RecordOutcomeTest.keepsRecordIfCodecReportsOutageAsInvalidRecord` and `FailureAttributionTest.keepsRecordIfOnlyTheMessageDescribesAnOutage`.

## Replaced in 0.4.0: the job declares invalid records

**Problem.** The lists above still lost valid records. A record serializer whose registry closed 40 connections discarded 40 of 100. The result also depended on the JIT compiler:
HotSpot omits the stack trace of a frequent exception, which removed the evidence of a service.

**Rule.** `DeadLetterPolicy` accepts only `InvalidRecordException`, `MalformedBytesException`, a source's `rejectRecord`, and what the job's predicate accepts. `FailureAttribution` and `ServiceEvidence` are deleted.

| Question | Decision |
|---|---|
| Does a cause count? | No. A registry client may wrap the parse error of a response, and an `AsyncCallException` may too. |
| Does the predicate cover codecs, or only functions? | All covered steps. One rule needs no wrapper around each serializer call, and serves the serdes of sources and sinks without more overloads. |
| A constructor, setter, deserializer or Avro conversion of the job | It may call a service, so its exception is no parse error. `CodecException` adds the location, and the predicate receives its cause. |
| A parse error of Jackson inside such code | It counts only if it comes from the parser of the record's bytes. |
| Should `MalformedBytesException` extend the new class? | No. The new class extends `IllegalArgumentException`, which the formats threw before, and a multi-catch of both would no longer compile. |

**Wrong guess.** Jackson seemed to report each invalid value as a `JsonProcessingException`. `InvalidValuesTest` crosses 59 types with 189 inputs, and found unchecked exceptions in about 20 types:
huge exponents, times as arrays, paths, and null in a `TreeSet`. Each would have restarted the job for ever. The deserializers of those types now translate them.

**Left.** Jackson itself turns any exception of a map key's constructor into a parse error. A codec that passes a service's response to a built-in format must wrap its `MalformedBytesException`.
With a mapper that is not from `createMapperBuilder`, the unchecked exceptions above need the predicate.

**Tests.** `RecordOutcomeTest.keepsRecordUnlessExceptionItselfDeclaresItInvalid` and `keepsRecordIfCodecReadsAClosedConnection`, `DeadLetterPolicyTest`, `JsonErrorsTest.passesOnUndeclaredExceptionOfDeserializer`.

**Cost.** A job that rejected records with plain exceptions restarts at such a record until it declares them.

**Reproduction jobs.** Five of them reject records with plain exceptions, and need this change in each call:

```diff
-.withDeadLetters(tag)
+.withDeadLetters(tag, CLASS.class::isInstance)
```

| Job | `CLASS` |
|---|---|
| `UnionJob` (api-5) | `NullPointerException` |
| `WindowFailureJob` (api-7) | `ArithmeticException` |
| `ConversionJob` (api-9) | `IllegalArgumentException` |
| `UncoveredFailureJob` (api-11; api-6 runs unchanged) | `IOException` |
| `HistoryJob` | `PlannedFailure` |

`TriageJob` stores a [refused locale](sinks-6-json-locale-round-trip.md) in each mode. To test the outage alone, its copy has `en-US` for `en-US-u-ca-gregory-x-foo`.

## Responses that are bound from a tree or a buffer

**Problem.** A deserializer bound a service's error response with `treeToValue`, and its valid record became a dead letter. Each parser without bytes of its own counted as the record's,
also that of the buffer in a polymorphic response.

**Fix.** `ParserOrigins` traces the failing parser to the record: a buffer by its root context, and a tree by the identity of its node among the trees that were read from the record.
`context.readTreeAsValue` declares any tree part of the record, since Jackson reports most of its errors with the record's parser. Each parser costs two more small objects; not measured.

**Rejected.** Counting no tree as the record's restarts the job at each invalid record of the common `parser.getCodec().treeToValue(parser.readValueAsTree(), ...)`.
Comparing only mappers loses records if a job shares one between its format and its client.

**Left.** A record's tree is not traced if it is copied, read again by a nested deserializer, or bound by an `ObjectReader` or a mapper that is not from `createMapperBuilder`. Its error restarts the job until it is declared.
With a shared mapper, two responses still count as the record's: a bare scalar whose node Jackson shares with the record, such as `true`, and tokens that are replayed after the response's end, as for a `defaultImpl`.

## Replaced: no error that passes through the job's code is invalid data

**Problem.** The cases left above still lost valid records, and so did `context.readTreeAsValue` of a response. The origin of a tree cannot be known.

**Rule.** An error that passes through the job's code needs a declaration, whatever it was reading. The only exception is a record that a second parse, without any binding, finds malformed. `ParserOrigins` is deleted.

| How to know that the job's code was running | Result |
|---|---|
| Wrap each callback | Rejected after reading Jackson's source. Deserializers, converters, creators, enum factories, setters, builders, type id resolvers and problem handlers each need another hook. A missed one, or a mapper that the job builds itself, loses records. |
| The stack trace of the error, up to the format's frame | Chosen. It covers every callback. Only code of the JDK, Jackson and the format itself may be in it, and an empty trace keeps the record. Unlike the earlier list of clients' frames, missing evidence causes a restart. |

Jackson drops the exception of a map key's creator, so `CreatedKeyDeserializer` passes it on.

**Left.** The JVM records 1,024 frames, so the job's frame is missed below a response that is nested several hundred levels deep.

**Cost.** A deserializer that lets Jackson refuse the record's own values must now catch that error and declare it.

**Test.** `ServiceResponseTest`.
