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

**Third fix.** An independent test found two leaks. An `AssertionError` from `defineGraph` printed all arguments, because the command caught only `Exception`.
A worker hid that message, but not a `LinkageError`'s. Both now mask each `Throwable`. And arguments that were joined by spaces showed the short value of `--pin 739`.
A short value is now also replaced beside its option or an adjacent argument, with any delimiter of up to 4 characters. Treating each space as a separator would garble "Expected 1 argument" again.

**What remains.** [gateway-13](gateway-13-transformed-argument.md) covers transformed values. A value of up to 3 characters that stands alone and unquoted in a sentence. Once a job runs, Keylane's connectors name their paths, topics and addresses.

**Tests.** `ArgumentMaskTest`, `JobsTest.masksArgumentsUnlessTheyAreShown` and `masksArgumentsInAnyThrowable`, `WorkerRoleTest.masksArgumentsInError`, `UsageErrorTest.masksValuesThatMayBeJobArguments`.
