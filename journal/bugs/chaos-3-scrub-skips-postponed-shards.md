# chaos-3: a long scrub pass never returned to a postponed shard

**Found by** a model's run of `flipped_bits` on overloaded cores. Each node compared its shards about ten times in ten minutes, but two waits of 4 minutes for a complete pass timed out.

**Cause.** A shard whose comparison fails is postponed to the end of the pass. The next pass starts when it is due and only postponed shards remain. If a pass outlasts `storage.scrub-interval`, as with large state,
it is due at once. The shard stayed postponed in the next pass too, so it was never compared again until the node restarted, and silent damage in it stayed. Release 0.4.0 has the same condition.

**Fix.** A new pass still puts those shards last, but attempts each once. The earlier pass counts as complete when they have been compared.

**Wrong guess.** At first only the report seemed wrong. With that change alone the test still failed, and its trace showed passes of 8, 7, 7, 6 and 6 of 10 shards.

**Test.** `ScrubTest.completesLongPassByComparingItsPostponedShardsInNextPass`. On real processes, `tests/repro/core/scrub_after_outage.py` fails on 0.4.0 and passes with the fix.

**Cost.** A shard that can never be compared takes one attempt in each long pass.
