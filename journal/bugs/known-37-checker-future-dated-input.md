# known-37: `checker verify` expected windows that future-dated input does not close

**Found by** a model's run of the fraud job on input with one event dated 2100 and one in microseconds.

**Symptom.** `verify` reported two merchant windows as missing, which the job had rightly kept open.

**Cause.** The job's definition says that an event more than 10 minutes ahead of the worker's clock does not advance the watermark. The model lacked that rule.
It also took all later events of the partition for late, and so compared their windows only by sums. `produce --input` placed its closing events after the future-dated one, where they closed nothing.

**Fix.** The model applies the rule with its own clock, and the closing events follow the latest other event. No other input is affected, and this input is now checked more strictly:
its later events are not late, and a window that the job closes early is `unexpected`.

**Limit.** Kafka does not store the worker's clock. If an event's lead falls below 10 minutes between the job's run and `verify`, the model expects too many timers and fails.

**Test.** `JobResultTest.appliesFutureDatedEventWithoutAdvancingWatermark` failed before the fix.

**Cost.** One clock reading per event in the model; not measured.
