# A test accepted a mutated message that decoded to another type

**Found by** a model's review of changed tests. `MessageCodecTest.decodesOrRefusesMutatedMessages` had been loosened to accept another type after a change of the first byte.

**Cause.** The untagged forms of reads and scans were told apart by that byte alone, so the rest of one form can also be a valid rest of another.

**Fix.** The first byte is followed by its complement, and the test has its assertion of release 0.2.0 again. With that assertion and without the complement, it fails.

**Cost.** One byte per read or scan message, in protocol version 3; not measured.
