# erasure-9: after a crash of the workers, an erasure waited for its whole timeout

**Found by** a model's reading (known4-21), and shown by an independent test (`erasure_of_crashed_job_waits.py`). `state lower-watermark` had the same wait.

**Cause.** An edit must follow the output of the last checkpoint, and only a worker published it.

**Fix.** A command that waits for the output of a job without workers withdraws its edit, and starts the worker that already replays the exchange log. That publishes the output, reads no input and stops the job. The command then asks again.

**Rejected.** An edit before the publication. The edit's attempt would have to carry the outboxes and streams of the crashed one, through any number of further edits.

**Test.** `CrashedJobScenarioTest` covers the coordinators and the worker; only the script covers the command.

**Cost.** The command needs the version of the job that last ran, and its destinations. Otherwise it now fails with that cause, instead of waiting for a worker. `savepoint create` still needs a worker after such a crash.
