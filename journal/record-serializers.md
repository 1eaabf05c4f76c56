# Record serializers

**Problem.** A payment passes through a serializer about ten times: two keyed inputs, and each state entry that it reads
or writes. The budget for the whole event is about 12 us, and users should not have to write serializers.

**Choice.** One method handle tree per record class. The JVM specializes a handle that is invoked often, so the tree
compiles like straight code even though it is not a static constant. Reflection per call (it boxes every primitive) and
bytecode generation (a dependency in the API module, and access problems with private records) were not built.

Measured with a plain loop on JDK 17, thread CPU time, three runs of 1 million calls after warm-up, on a busy machine.
The record is the fraud job's `Payment`: five strings, an enum and two longs, 54 bytes against 156 as JSON.

| Operation | ns per record |
|---|---|
| Derived write | 52, 52, 52 |
| Handwritten write with `ByteWriter.writeString` | 78, 81, 82 |
| Derived read | 61, 62, 73 |
| For scale: parse and validate the JSON with Jackson streaming | 403, 430, 424 |
| For scale: write a score as JSON with a reused generator | 160, 160, 162 |

The handwritten code was expected to be the lower bound, and was slower. It differs in that it patches each string's
length afterwards, while the derived code writes the character count first and rewrites only a non-ASCII string.

**Format.** Null is folded into the length, ordinal or component count that a reference needs anyway, so it costs no
byte. The component count lets a later version read records with appended components. Every value takes at least one
byte, so the remaining input bounds each allocation. Recursive types are refused, which bounds the depth of decoding
without a counter. Map entries are sorted by their bytes, because equal keys must give equal bytes.
