# Rolling state of 0.4.0, and skips on a mirror

A model tested `491b77c2` and its own fixes for about 25 minutes, as the second reader of `b9dbf907`, `318bd685` and `786ea7cf`.

| Run on real processes | Before the fix | After it |
|---|---|---|
| `core/rolling_lowered_by_release.py` | Wrong in 2 of 2 runs: [lowered-1](../bugs/lowered-1-watermark-lowered-by-release.md) | Passed |
| The same with `--control` | Passed | Passed |
| The same with `--immediate` | Not run | Wrong in 1 run: lowered-2 |
| `inputs/mirror_backfill_of_expired_skip.py --lacks-later-record` | Wrong in 2 of 2 runs: [lowered-3](../bugs/lowered-3-mirror-drops-skip.md) | Passed |
| The same without options, and with `--control` | Not run | Passed |

`UnlocatedSkipTest` now covers the backfill's suspension in `SourceDriver`. Without that call, it replayed three records.

| Changed test, only read | Verdict |
|---|---|
| `ReleasedFeatureDataIT` | As strict: it compares every line, and the exact missed times of three states instead of one. |
| `ExportedRollingStatesTest` | As strict. The deleted tests covered a deleted bound, and the former expected failure requires an exact value. |
| `StoredPositionTest` | The coordinators cannot see the deleted case. `BoundedTopicTest` and `WorkerTest` cover its two halves; only a script covers their connection in `Attempt`. |
| `OffsetTranslationTest` | Stricter: exact offsets replace a count. It lacked a failed search and a pending skip without a fingerprint, and both had a fix left: lowered-3 and lowered-4. |

**Untried.** The other triggers of features-2 on 0.4.0; lookups right after an upgrade in place; a mirror that repeats a skipped record whose fingerprint has a count, where the search finds only the first copy.
The changes that this check made to `ReleasedFeatureDataIT` have had no second reader.
