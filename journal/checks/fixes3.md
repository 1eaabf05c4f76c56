# The last fixes of the round

A model that wrote none of them tested commit 91e2fa91 on four cores. It found [fixes3-1](../bugs/fixes3-1-budgets-deadlock-with-job-locks.md).
