# An invalid worker.job-arguments wrote Kafka's password to the log

Found by a model's independent test of security and monitoring.

**Symptom.** Each node that shared the file printed the whole value.

**Cause.** The error for an invalid setting always quoted its value.

**Fix.** A setting can be secret, and its errors then have neither the value nor the parser's exception. The same text could also appear as an unknown name
(after a missing separator or line continuation), in a usage error, or in a job's own refusal of its arguments. Texts that are no names are now hidden.

**Test.** `WorkerRoleTest.quotesNoCredentialOfInvalidArguments`. **Cost.** None.

**Second fix.** The first one masked only arguments whose names were in a list, and so printed `--api-key=` and a URL's password. `ArgumentMask` now replaces each value,
unless `worker.show-exception-messages` is set. It applies to the errors of a job's start, to a job's own `ConnectorException` at any time, and to usage errors.

| Option | Verdict |
|---|---|
| Replace each occurrence of each value | The value `1` garbles "Expected 1 argument". Values of up to 3 characters, and parts of values, are replaced only after a quote or separator. |
| Mask all values in the errors of Keylane's connectors | A missing file or topic has no name, which `RunIT` requires. These errors keep a plain value that the job has passed as a path or topic. |
| Mask none there | An option in the wrong position becomes a path, as in "Cannot read --password=x". Whole options, properties and URLs are masked. |
| A constant placeholder | "Cannot read (not shown)" does not say which argument is wrong. The placeholder has the argument's number. |

**What remains.** A value that the job transforms before it quotes it. Once a job runs, Keylane's connectors name their paths, topics and addresses.

**Tests.** `ArgumentMaskTest`, `JobsTest.masksArgumentsUnlessTheyAreShown`, `UsageErrorTest.masksValuesThatMayBeJobArguments`.
