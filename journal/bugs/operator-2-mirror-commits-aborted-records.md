# operator-2 (0.4.0): with the manual's MirrorMaker settings, a restored job applied aborted records

**Found by** a model's test of the operator's tools, with a real MirrorMaker 2. The restored job published five records that their producer had aborted.

**Cause.** MirrorMaker reads with `read_uncommitted` by default, and commits what it reads. The manual did not name that setting.

**Fix.** The procedure requires a mirror of the committed records, and names the setting. No code can check it: in the mirror, such a record equals any other.

**Test.** `tests/repro/operator/mirror_maker_applies_aborted_records.py` takes the setting from the manual. It needs MirrorMaker's jars, so CI does not run it.

**Cost.** None.
