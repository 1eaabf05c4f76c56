# An assistant missed the success of a repeated command

**Found by** a model's independent test of the data tools. After `savepoint create` was killed and repeated, `savepoint assist` waited for another 10 minutes.

**Cause.** The assistant stays in the killed command's group for 20 s. It read `last-success` only afterwards, and took the repetition's success for an earlier one.

**Fix.** It reads that file once, when it starts.

**Test.** `SharedDownloadTest.endsAssistantWhenRepeatedCommandHasSucceededBeforeItNoticesTheFailure`. **Cost.** None.
