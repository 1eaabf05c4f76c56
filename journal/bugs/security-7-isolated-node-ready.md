# security-7: `/ready` stayed 200 on a node that was cut off

**Found by** a model's independent test of security and monitoring.

**Symptom.** A storage node, a worker and a coordinator all answered 200 after 40 s without any contact.

**Cause.** No check had a time limit.

**Fix.** A worker or storage node needs a leader's directive from the last 5 s, and a coordinator a message from another.

**Test.** `WorkerTest.isNotReadyWhileCutOff`. The other two roles were checked with the finder's script.

**Cost.** Without a leader for 5 s, all workers and storage nodes are unready.
