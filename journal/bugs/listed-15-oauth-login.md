# listed-15, review-16: a worker exited if the OAuth endpoint was unavailable at its start

**Found by** a code review, and shown by a model's script.

**Cause.** Kafka's client logs in when its channel builder is created, and each failure of that counted as a wrong setting.

**Fix.** A `LoginException` of OAuth or Kerberos, which log in at another server, is an outage, so the worker waits. Invalid settings fail earlier with another exception, and still end the start.

**Test.** `LoginTest.reportsTokenEndpointAsUnavailable`. Kerberos is untested.

**Cost.** JAAS keeps no cause, so refused credentials make the worker wait too, with a warning; `cluster start` and `run` report that after 20 s. Telling them apart would need the text of the message.
