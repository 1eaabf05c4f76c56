# Shard moves beside commands and lost coordinator logs (`91e2fa91`)

A model's independent test, on four cores of an overloaded machine, so no time limit was judged. No run lost data, repeated output or kept erased bytes. Both finds need the loss of the coordinators' logs, and are fixed:

- [history3-1](../bugs/history3-1-lookup-during-restoration.md), wrong answer: a lookup fails with `job_replaced`.
- [history3-2](../bugs/history3-2-commands-during-restoration.md), wrong answer: commands describe an empty cluster.
