# broker-4: a file that was renamed over during its checksum was read as the original

**Found by** a model's independent test of the connectors.

**Symptom.** The job published all 300,000 lines of the replacement under the original's identity. Once the original was back, it finished with exit code 0.

**Cause.** The reader computed the checksum, opened the path again, and only then noted the modification time.

**Fix.** It notes the time first, and computes the checksum and parses the lines from one open channel.

**Rejected.** Comparing the file key before and after misses a file that is replaced and put back in between.

**Test.** `JsonLinesSourceTest.readsNoLineOfFileThatIsRenamedOverTheInput`.

**Cost.** None known.
