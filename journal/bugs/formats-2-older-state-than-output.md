# A job whose output was ahead of its state stopped only once

**Found by** a model's independent test of formats and files. With an older copy of `keylane-data/`, the first run stopped, and the second published 100 of 201
results again, to files and to Kafka.

**Cause.** The takeover refused progress whose attempt was at least its own, and each refused run used up an attempt number. It then took progress of an attempt between
the parent's and its own for a start marker, without looking at its position.

**Fix.** Such an attempt has completed no checkpoint, so its progress must be exactly the start marker after the parent's epoch. Any other position stops the job, whatever the
attempt number. A refused takeover leaves that stream unchanged.

The position alone missed one case: the lost attempts had more workers, and only a stream that the older state does not know has output. The start marker therefore
has the attempt's stream count, which never falls. Probing for a further stream would read the whole progress topic at each takeover.

**Tests.** `PublisherTest.keepsFailingAtEachAttemptIfStateIsOlderThanOutput` and `readsProgressOfVersion1`.

**Cost.** The engine's progress has version 2, with 4 more bytes. Version 1 is still read.
