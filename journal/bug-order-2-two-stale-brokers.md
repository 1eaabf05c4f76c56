# order-2: two brokers without a controller hide an addition

**Found by** a model's independent test of the merge.

**Symptom.** Two brokers had lost their controller, and the third was 120 ms away. Keys that moved within about 0.5 s of an addition ran in reverse.

**Cause.** `PartitionCountCheck` accepts two answers after 50 ms.

**Open.** No fix has been tried. Waiting longer for the third answer would cover a distant broker, but not an unreachable one, and would delay each check while a broker is paused. The guide lists the case. It has no test.
