# An invalid URL counted as an outage

**Found by** a model's independent test of the connectors and codecs. The value `mailto:` in a `URL` field restarted a job with dead letters forever.

**Cause.** The JDK parses some schemes in the package of its HTTP client, whose stack frames [are a sign of a service](values-2-value-resembles-outage.md).

**Fix.** Frames inside the constructor of `URL` are ignored. A client that calls that constructor, for example for a redirect, still counts.

**Test.** `FailureAttributionTest.attributesInvalidUrlToRecord`.

**Cost.** None.

**Superseded in 0.4.0** by [declared invalid records](formats-1-outage-becomes-dead-letter.md).
