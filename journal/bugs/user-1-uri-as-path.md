# user-1: a savepoint to `s3://bucket/x` went to a local directory

**Symptom.** `savepoint create` wrote to the directory `s3:`, printed "Saved" and exited with 0. `verify` passed too.

**Cause.** `Path.of` accepts a URI as a relative path, and reduces its two slashes to one.

**Fix.** `LocalPaths` refuses a relative path whose first name is a scheme and a colon. The command line's converter for all paths, the parser of
path settings, `--class-path` and both file connectors call it. The check works on a `Path`, because a job converts its own arguments.
A name such as `backup-12:30` stays valid, and `./s3:/bucket/x` reaches what an earlier release wrote.

**Rejected.** Accepting `file:` URIs. A connector cannot tell `file://host/x` from `file:///host/x` in a `Path`.

**Tests.** `UsageErrorTest.refusesUriAsPath`, `PathSettingTest`, `JobsTest.namesSchemeOfUriInClassPath`, `JsonLinesSourceTest.refusesUriInSourceAndSink`.
