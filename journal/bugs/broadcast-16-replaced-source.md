# broadcast-16 (known4-4): new workers continued on a replaced topic or file

**Found by** the author of the feature, as a limit; a tester confirmed it (`replaced_source_is_accepted.py`). After a crash, new workers resumed the job on an empty recreated topic, or on a changed file.

**Cause.** The identity of the source was only part of the fingerprint that running workers compare.

**Fix.** Each attempt stores the name, input hash and activation delay of each state (`BroadcastSources`), and those of its parent checkpoint, so that a failed upgrade can return. A changed file or delay needs a stopped or failed job, which is the documented upgrade. Another topic always needs a confirmation. A worker also compares the identity whenever it opens a reader.

Not covered: savepoints and exports do not name the source, so a restore accepts any, as one on a mirror must. A confirmation that stays in the configuration also covers later replacements. Offsets are not stored.

**Tests.** `BroadcastAdmissionTest`, `BroadcastScenarioTest.refusesWorkerWithReplacedTopic`.

**Cost.** An appended field in the registration and in the stored attempt. An upgrade to another topic needs `--confirm-removal`.
