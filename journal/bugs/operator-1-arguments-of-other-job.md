# A command built one job with the arguments of another

**Found by** a model's independent test of the operator's tools (operator-1). With `--config` of job A and `--job B`, an import applied A's TTL and lost 49 of 50 entries, and a restore checked and claimed A's topics.

**Cause.** `ClusterTarget.loadJob` took the class from `--job`, and the arguments from the file.

**Fix.** No node stores a job's arguments, because they may be secret, so the command cannot know them. Imports, restores, portable savepoints, `cluster upgrade` and replays of an exchange log refuse the file of another job, and name the settings to pass.
`state get`, `state export`, `state erase` and the gateway need only formats, which they compare with the stored ones, so they still accept it.

The tester's `--case=name` expects `cluster upgrade` and two other commands to succeed for a job that differs only by `--set worker.job-name`. With the other job's file, they know neither its class nor its arguments, so that case still exits with 1. With the job's own file it passes.

**Test.** `JobSelectionTest`. **Cost.** An upgrade step for deployments that shared one file between jobs.
