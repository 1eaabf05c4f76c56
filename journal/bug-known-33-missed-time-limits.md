# known-33, known-34, known-41: documented time limits are missed

**Found by** a model's fault runs.

**Symptom.** `killed_worker`, `moves_under_load`, `slow_key_backlog`, a zone cut and some broker faults exceed their documented gaps. A savepoint once caused a gap of 20 s.

**Open.** The cases have not been run again on idle cores, and no cause is known. Their limits are unchanged.

**Test.** None is expected to fail, since the misses depend on timing.
