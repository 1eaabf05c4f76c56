# File names did not order a key's output after the key had moved

**Found by** a model's review of the documented caveats, and reproduced by the test below.

**Cause.** A name was `part-JOB-WORKER-NUMBER`. After a failure or rescale a key can move to a lower worker index, and after a restore `JOB` is another random tag.

**Fix.** A name is `part-gGENERATION-JOB-ATTEMPT-WORKER-NUMBER`. Within an attempt one stream has all records of a key, and a takeover publishes the rest of an attempt under that
attempt's number, which `EncodedRecords.getAttempt` gives the sink. The generation is the number of the job's [claim](formats-17-two-runs-one-directory.md), since
attempts start again in a new cluster. The letter `g` sorts after the hexadecimal tags of the earlier releases' files.

**Tests.** `JsonLinesSinkTest.ordersFileNamesAcrossWorkersAndRestores` and `completesCommitOfVersion1AndNamesLaterFilesAfterIt`.

**Cost.** Programs that parse the names must change. The commit record has version 2, which stores the name; version 1 is still read.
