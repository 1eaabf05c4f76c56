# erasure-12: a skip dropped a valid record of the next input

**Found by** a model that tested the commands of 0.4.0 (`skip_applies_to_other_input.py`): the windows counted 999 of 1,000 payments.

**Cause.** A skip names a source, a partition and an offset. When an attempt discarded the positions of a source that no checkpoint had, the skips stayed.

**Fix.** The start of an attempt keeps a skip only if its partition has the same identity before and after. That also covers a source that an upgrade adds with a wrong topic, and other input under a removed name.

**Test.** `StoredPositionTest.keepsSkipOnlyForItsInput`.

**Cost.** If the first input returns, its record must be skipped again. A skip that 0.4.0 has already carried over cannot be told from an intended one; `status` lists it.
