# `cluster stop` exited with 0 although a job without a live worker was interrupted

Found by a model's independent test of the status commands.

**Cause.** It stopped the jobs of the live workers, and looked at the others only if a stop failed.

**Fix.** After the stops, it exits with 1 and names the jobs whose workers are all dead, unless those jobs have stopped, failed or finished.

**Test.** The end of `ResizeIT`. **Cost.** One more request in that case.
