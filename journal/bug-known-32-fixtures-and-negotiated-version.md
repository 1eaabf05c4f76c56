# known-32: no fixtures of 0.2.0, and a discarded protocol version

**Found by** a model's review of the code.

**Fix, in part.** `0.2.0.zip` holds the data directories, backups, savepoint and export that 0.2.0 wrote. It was added before any format changed.

**Test.** `ReleasedDataIT`, for both releases.

**Open.** The handshake still discards the version that it negotiates. That has no effect while a release supports one version, as this one does, so no test can show it.
It must be kept before a release supports two.

**Cost.** About 80 s of the end-to-end tests.
