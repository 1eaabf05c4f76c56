# listed-15, review-16: a worker exited if the OAuth endpoint was unavailable at its start

**Found by** a code review, and shown by a model's script.

**Cause.** Kafka's client logs in when its channel builder is created, and each failure of that counted as a wrong setting.

**Fix.** A `LoginException` of OAuth or Kerberos, which log in at another server, is an outage, so the worker waits. Invalid settings fail earlier with another exception, and still end the start.

With that alone the script still failed: the workers waited, but `cluster start` gives up at a connector's second failure, here after 20 s of a 40 s outage. Kafka's client now repeats a token request for 30 s instead of 10, so the command waits a minute.

**Test.** `LoginTest.reportsTokenEndpointAsUnavailable`. Kerberos is untested.

**Cost.** JAAS keeps no cause, so refused credentials make the worker wait too, with a warning; `cluster start` and `run` report that at the second refusal. Telling them apart would need the text of the message.
