# Another node could answer for a coordinator

Found by a model's independent test of security and monitoring.

**Symptom.** A storage node on a dead coordinator's admin port answered its `/ready`, so `cluster restart` went on to stop a second coordinator.

**Cause.** The client accepted any admin key from any address, and the proof named no node.

**Fix.** Each request has an `AdminTarget`, and the challenge's proof covers the role and name. A coordinator must prove `admin.token`, since any node can derive
the other key. With TLS, the server's certificate must also permit that role and name.

**Test.** `NodeProcessTest.acceptsAnswerOnlyFromAddressedNode`. **Cost.** Commands and the benchmark runner cannot query nodes of earlier releases.
