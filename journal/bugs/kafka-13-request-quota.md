# The source read nothing under a request quota

**Found by** a model's independent test of the Kafka connector.

**Symptom.** With `request_percentage=0.3` the job published nothing, and was "Healthy: no new input".

**Cause.** Kafka answers a fetch over the quota without partitions. The reader took that for a failure and requested metadata every 50 ms. With the leader confirmations, it never fell below the quota.

**Fix.** Such an answer postpones the fetch by the throttle time and up to 4 s more. Offset queries are then 5 s apart, and a broker that throttles metadata is asked after five times its throttle time. That alone passed the script in one of two runs. A count of requests showed that offset commits were 40% of the rest, so a throttled commit now omits those of 30 times its throttle time. Leader confirmations keep the lag current.

**Test.** `KafkaSourceTest.sendsFewRequestsWhileQuotaRefusesFetches`.

**Cost.** While it is throttled, a worker notices new leaders later, and no partition stays idle. `status` does not name the quota.
