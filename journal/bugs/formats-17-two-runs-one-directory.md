# Two runs were admitted to one output directory

**Found by** a model's independent test of formats and files. Run A was stopped before its first result, run B wrote 100 results, and A resumed and wrote them again.

**Cause.** A job looked for other jobs' files once, when it first opened a stream, and then kept its admission for ever.

**Fix.** `DirectoryAdmission` admits a job at its first file instead. The job creates the next numbered claim, fences the other jobs' writers, and then looks for their files.
The claim revokes earlier ones, so an earlier job must pass the same check before it writes again. A restored job's claim revokes nothing and is not checked.

Repeating the check before the first file, as suggested, would still admit two runs that start together, and a run that resumes after its files were deleted to make way for
another. Refusing every second job that `.keylane/` knows would break the documented remedy of deleting the files.

Release 0.2.0 left the same marker for admitted and for restored jobs, so its jobs are all treated as restored.

**Tests.** `JsonLinesSinkTest.refusesEarlierRunOnceAnotherHasPublished` and `letsAtMostOneOfConcurrentRunsPublish`.

**Cost.** A few directory operations before a writer's first file; not measured.
