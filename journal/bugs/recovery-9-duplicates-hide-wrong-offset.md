# recovery-9: a mirror's duplicates let a wrong explicit offset pass

**Found by** a model that read the fix of listed-5. With `--source-offsets` alone, an offset below the savepoint's was accepted if the mirror also repeated records, so the job applied even more records twice. 0.4.0 checks no explicit offset.

**Cause.** `findOffset` threw the same exception for duplicates as for an absent position, which that option must accept for a mirror that changes records.

**Fix.** `RepeatedRecordsException` has the position that was found, and the explicit offset must equal it.

**Test.** `OffsetTranslationTest.refusesContradictingOffsetInMirrorWithDuplicates`.

**Cost.** One more class in the connector API.
