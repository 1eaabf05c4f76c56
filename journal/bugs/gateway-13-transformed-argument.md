# gateway-13: a worker logged an argument that the job had transformed

**Found by** a model's test of the gateway: `Mode.valueOf(argument.toUpperCase())` quoted an API key. It is the remainder of [security-12](security-12-arguments-in-error.md).

**Cause.** The message of an `IllegalArgumentException` is shown, and the mask replaced only exact values.

| Option | Verdict |
|---|---|
| Also mask upper case, Base64 and so on | No list of transformations is complete. |
| Hide the message unless the job's own code threw it | That code can quote a transformed value too. |
| Hide each such message | The usage message of each job, which `Job.defineGraph` promises to show, disappears. |
| Keep only text that is a constant of the classes in the stack trace | Chosen. A constant depends on no argument. |

**Fix.** `ArgumentMask.maskDerivedText` keeps those constants, option names and the placeholders of unchanged arguments, and replaces all other words by `<hidden>`. It applies to workers and commands, unless the job has no arguments.
A `ConnectorException` is a job's declared way to show a message, and Keylane's own errors name what the job has passed to them; both keep the exact mask.

**Tests.** `JobsTest.hidesTransformedArguments`, `WorkerRoleTest.hidesTransformedArgumentInError`.

**Cost.** Computed parts of a job's message, such as a count or a text from a resource file, need `worker.show-exception-messages`.
