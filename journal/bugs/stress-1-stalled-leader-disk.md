# stress-1: a stalled disk on the leader stopped all checkpoints

**Found by** a model's independent stress test.

**Symptom.** With fsync blocked on the leading coordinator, no checkpoint completed for the whole fault, and that node stayed the ready leader.

**Cause.** Ratis commits no entry before the leader's own flush, and the leader's heartbeats keep the followers from standing.

**Fix.** If both followers have flushed an entry that the leader has not flushed three election timeouts later, the leader stops its Raft calls until its next flush. The followers elect another,
and `/ready` answers 503.

| Option | Verdict |
|---|---|
| Give way when a proposal stays uncommitted | If all three disks are slow, each leader gives way before its first commit. |
| Transfer the leadership | Persists a term first, which blocks on the same disk. |
| Exit | A restarted coordinator needs both others, so it costs more availability than it must. |

**Test.** `DiskStallDetectorTest` covers the rule. A blocked fsync needs a preloaded library, so the election was checked with the finder's script.

**Cost.** One election when the leader's sync takes 1.2 s longer than both followers'.
