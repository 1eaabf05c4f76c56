# An erasure reaches a removed operator's timers (no bug)

Found by a model's reading of the code, in an independent test of the operator's tools.

The catalog keeps the schemas of a removed operator, and `KeyEraser` and `SavepointEraser` select state ids by its name alone. `StateFormat` reads its keys as strings, or as bytes if they have another format.

**Test.** `SavepointEraserTest.erasesTimersOfRemovedOperatorAndDeletesTheirFile`. The path through a running job was only read.
