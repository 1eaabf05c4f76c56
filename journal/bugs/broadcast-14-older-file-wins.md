# broadcast-14 (review-3): the older file won

**Found by** a model's review; a tester confirmed it (`older_file_wins.py`). With one key in `day-9.jsonl` and `day-10.jsonl`, reads gave the value of `day-9`.

**Cause.** Ties between versions went to the higher partition. Partitions are in the byte order of names, but files are read in numeric order.

**Fix.** For a sequential source, the order of arrival breaks ties, also for equal activation times. Independent files declare no order, and keep that of their partitions.

**Tests.** `UpdateApplierTest`.

**Cost.** None.
