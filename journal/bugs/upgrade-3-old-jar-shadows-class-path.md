# The jar in jobs/ shadowed --class-path

Found by a model's independent test of upgrades.

**Symptom.** `cluster upgrade --class-path` checked and reported the new version, while the old one in `jobs/` ran.

**Cause.** `jobs/*` was on the command's own class path, above the job's loader, and preceded `--class-path` on workers.

**Fix.** Both load `lib/`, `--class-path`, `jobs/` in that order. An upgrade refuses a `--class-path` that lacks the job. Two jars of one directory
with different versions of the job are refused, since the order of a wildcard is no choice. A first attempt left `tools/` on the command's class path;
its job extends the fraud job, so no job loaded any more.

**Tests.** `JobsTest`. **Cost.** None measured.
