# A corrected import inherited the key group count of the failed one

Found by a model's independent test of the status commands.

**Cause.** A failed import stays while workers wait. An import without `key_group_count` continued it, although it had loaded nothing.

**Fix.** Such an import replaces an earlier one that has no commit, so the leader chooses the count.

**Test.** `StateImporterTest`. **Cost.** One more commit in that case.
