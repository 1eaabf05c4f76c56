# security-5: no alert for a watermark that was stuck from the start

**Found by** a model's independent test of security and monitoring.

**Symptom.** `status` said "Stuck", and no alert fired.

**Cause.** The gauge is NaN before the first watermark, so its change never equals 0.

**Fix.** The rule also fires on the finding `WATERMARK_STUCK`. `WATERMARK_IN_FUTURE` had no rule either, and has one now.

**Test.** `monitoring/alerts-test.yml`.

**Cost.** None.
