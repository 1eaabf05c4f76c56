# access-6: `savepoint restore` failed for a job with its own `partitioner.class`

**Found by** a model's independent test of the fixes to leaks, erasure and access.

It is [recovery-1](recovery-1-restore-cannot-load-job-classes.md), found independently, and has that cause, fix and test.
