# broadcast-8: `close` was skipped or cut off when a process ended

**Found by** a model's test of external calls, at the end of `keylane run`, at `cluster stop` and at SIGTERM.

**Cause.** A worker queued the closing of its tasks on daemon threads, and the process exited without waiting. `keylane run` never closed its worker. The find also suspected that the loops drop queued actions; they run them.

**Fix.** `WorkerShutdown` waits until the functions and readers of all tasks, also guests, have closed. Nodes, `keylane run` and a command's replay use it. `keylane run` skips the handover, which would stop a finished job.

**Test.** `RunIT.closesFunctionsBeforeItExits`.

**Cost.** An exit waits up to 15 s for `close`. A worker that exits with an error still does not wait.
