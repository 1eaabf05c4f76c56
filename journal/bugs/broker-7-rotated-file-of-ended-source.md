# broker-7: a changed file of an ended source stops the job (the guide was wrong)

**Found by** a model's independent test of the connectors.

**Symptom.** A job read a file and a topic. The file's source ended, the file was rotated, and the next worker that started made the job `FAILED`. The guide said that changes stop a job "until the source has ended".

**Cause.** Those words were added after 0.2.0, whose guide says that changed files stop the job. They described when a running reader notices a change.

**Result.** The code is unchanged, and the guide has the released rule again. A job cannot read new content of an ended source, and nothing shows whether the user expects it to:
a replaced table of limits looks like a rotated log. Ignoring the change would give results from stale input without a word. The refusal names the source, and the job resumes once the file is back.
The tester's script therefore still fails.
