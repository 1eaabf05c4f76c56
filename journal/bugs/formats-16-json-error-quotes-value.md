# A JSON error quoted the value

**Found by** a model's independent tests of formats and of security (security-4). A setter threw for a card number with spaces. The number was then in the command's output, the logs, the Raft logs and their backups.

**Cause.** `JsonErrors` passed on the message of each exception that it did not know, and a source's `ConnectorException` is always shown.

**Fix.** It passes on only the messages of Jackson's parser that quote at most one character. Any other error has its class and line. That also covers an unquoted token and an exponent's overflow. The names that a `@JsonAnySetter` receives are hidden like the keys of a map.

**Test.** `JsonErrorsTest.omitsValueFromError`

**Cost.** None.
