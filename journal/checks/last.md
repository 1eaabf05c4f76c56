# The last fixes: skips on a mirror, lost logs and the upgrade

A model tested `b61756e5` on real processes, and found [last-1](../bugs/last-1-skip-of-equal-record.md).
