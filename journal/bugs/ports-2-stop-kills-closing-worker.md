# ports-2: `cluster stop` killed a worker within `close`

**Found by** a model's test of the fix of [broadcast-8](broadcast-8-close-at-exit.md). With a `close` of 8 s, two began and none finished (`close_is_skipped.py --cluster --close-millis 8000`).

**Cause.** A worker waits 15 s for its functions, but the command sent SIGKILL to all nodes after 5 s.

**Fix.** It waits up to 25 s for workers, as the removal of a node does.

**Test.** `LocalClusterTest.waitsForWorkerThatClosesItsFunctions`.

**Cost.** A paused worker delays `cluster stop` by 25 s instead of 5.
