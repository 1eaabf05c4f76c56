# The fraud job's JSON limits differed from the documented ones

**Found by** a model's independent test of the fraud job (payments-7). Valid numbers of 998 to 1,000 digits were rejected, and a field name of 50,001 bytes was accepted.

**Cause.** The manual states the limits of Jackson, which the job used before `JsonReader`. That reader counted a number's bytes, with sign, point and exponent, and had no limit for names.

**Fix.** It counts digits, and the UTF-8 bytes of a name after its escapes. Both counts run only if the token's text exceeds the limit.

**Test.** `JsonStreamTest.refusesInputBeyondLimits` and `acceptsInputAtLimits`. **Cost.** One comparison per field; not measured.
