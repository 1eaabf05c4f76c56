# A sink's subdirectory that starts with `part-` stopped a new job

**Found by** a model's independent test of the connectors.

**Cause.** The search for another run's output also matched directories, including the one that the sink had just created.

**Fix.** It ignores directories. **Test.** `JsonLinesSinkTest.acceptsSubdirectoryThatIsNamedLikeOutputFile`. **Cost.** None.
