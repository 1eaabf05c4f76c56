# known-32: no fixtures of 0.2.0, and a discarded protocol version

**Found by** a model's review of the code.

**Fix.** `0.2.0.zip` holds the data directories, backups, savepoint and export that 0.2.0 wrote. It was added before any format changed.

**Test.** `ReleasedDataIT`, for both releases.

**The discarded version cannot matter.** `negotiate` returns a version within both ranges, or refuses the peer. This release's range is 3 to 3, so each accepted connection has version 3, which all of its code speaks.
A later release with a wider range computes the same 3 on its own side. `MessageCodecTest.supportsExactlyOneVersion` fails as soon as the range widens, which is when the handshake must keep the result.

**Cost.** About 80 s of the end-to-end tests.
