# disks2-3: a node did not start on a disk that 0.4.0 had filled

**Found by** a model that [tested this round's fixes](../checks/disks2.md), with `tests/repro/core/upgrade_on_full_disk.py 0`.

**Symptom.** "Cannot use data directory: No space left on device". 0.4.0 starts on that disk, and only a running node can trim its log.

**Cause.** The first start raises the format version in `node.identity`, and did so through a temporary file.

**Fix.** An intact identity of an earlier version is overwritten in its file. Each copy has a checksum and is synced before the other is written, so the next start repairs a torn one.

**Test.** `DataDirectoryTest.raisesFormatVersionWithinExistingFiles` failed before.

**Cost.** A backup made of hard links sees the new version, as it sees each write to the data file. A file system that copies on write may still refuse the write.
