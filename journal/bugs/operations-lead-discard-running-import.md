# `discard-import` only made a running import start again

Found by a model's reading of the code, in an independent test of the operator's tools.

**Cause.** The leader answered the editor of a deleted import with `FENCED`, at which the command retries. A first guess, that the leader also creates the job again by itself, was wrong: it drops the controller.

**Fix.** An editor whose import is deleted is refused. The command exits with 1 and discards nothing, since an unfinished import is then that of another command.
A discard that precedes the editor's first request after its grant can still leave an empty import, which a second discard deletes.

A real run then showed that a restore did not notice the refusal while it served shards, and waited 120 s for the storage nodes. It now checks the edit each time it reads the placement; only that run tests this part.

**Test.** `StoredStateTest.endsRunningImportWhenItIsDiscarded`. **Cost.** None known.
