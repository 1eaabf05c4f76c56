# disks2-1: `state get` refused the ordering or join of a checkpoint of 0.4.0

**Found by** a model that [tested this round's fixes](../checks/disks2.md), with `tests/repro/features/commands_after_release_crash.py --stop`.

**Symptom.** After a job of 0.4.0 was stopped, `state get` of an ordering, pattern or join exited with 1 until a worker of this release had run: "The job's classes have field='deliveredTimeMillis' ... Pass the version that last ran".
The classes were unchanged. The gateway has the same check.

**Cause.** The fix of [gateway-1](gateway-1-removed-field-and-incomplete-key.md) refuses a field that the checkpoint lacks, and this release has added fields to three built-in states.
[replay-2](replay-2-commands-refuse-released-ordering.md) had the same cause in another check.

**Fix.** The check accepts the formats of `ReleasedSchemas`. The added fields are shown as null, which is what the operators read.

**Test.** The three cases of `ReleasedFormatTest` failed before. **Cost.** None.
