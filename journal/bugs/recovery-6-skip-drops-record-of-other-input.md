# recovery-6: the skip of a stored record also dropped a valid record of other input

**Found by** a model's test of the operator's tools (`skip_drops_record_of_other_input.py`). A record from offset 105 waited in an ordering while an import or a restore on a mirror moved the job to another topic. It then failed,
and `status` showed `keylane skip input 0 105`. That command also dropped the valid record at offset 105 of the new topic. The fix of features-13 caused it; 0.4.0 stores no locations.

**Cause.** A stored location named a source, a partition and an offset, but not the input to which that offset belongs. The reverse held too: skipping a record of the new input dropped the stored one with its offset.

**Fix.** `StoredLocations` stores the source as `SOURCE@HASH`, with a hash of the partition's identity. Failures and skips use the plain name only while the source has that input.
The coordinator accepts a skip without a position if it names the last failure. That also covers a pattern's source that a mirror has renamed, whose stored records could not be skipped at all.

| Rejected | Fault |
|---|---|
| Marking a skip as one for stored records | The ordering would still drop the new input's record once it is stored. |
| Rewriting the locations in a restore | A restore copies runs without reading them, and only the savepoint's own offsets have a translation. |

**Limit.** Savepoints omit such a skip. If the record still waits in one, the restored job fails on it again. Its dead letter has the former input's offset.

**Tests.** `SkipScenarioTest.skipsOnlyStoredRecordOfReplacedInput` and `keepsStoredRecordOfReplacedInputAtSkippedOffset`.

**Cost.** Up to 9 more bytes per waiting record, and a map lookup when it is stored and resumed. That time was not measured.
