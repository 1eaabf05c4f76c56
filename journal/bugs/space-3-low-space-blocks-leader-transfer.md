# space-3: followers with under 8 MiB free did not replace a cut-off leader

**Found by** a model's independent test of the fix of space-2, which caused it.

**Symptom.** With 7 MiB free on both followers, a leader that was cut off from all workers and storage nodes kept leading, and no output appeared for the 33 s observed.

**Cause.** The disk probe required two segments, and a follower with any failure gets no leadership. An election needs only one.

**Fix.** The probe requires one segment and 64 KiB for the vote.

**Test.** None in the repository: it needs a file system of a given size. The finder's script mounts one for each coordinator.

**Cost.** `/ready` and `status` warn 4 MiB later.
