# A custom partitioner spread one key over all partitions

**Found by** a model's independent test of the connectors. With `Serdes.String()` keys and a partitioner on `key.hashCode()`, the 200 results of one key went to all 4 partitions.

**Cause.** The sink passed a fresh copy of the bytes as the key and value objects, and an array's hash code is its identity.

**Fix.** The partitioner receives the objects that the encoder or the serdes were given, as in a `KafkaProducer`. An encoder that writes a `byte[]` passes that array, also as there.

**Test.** `KafkaSinkTest.passesKeyAndValueObjectsToPartitioner`. **Cost.** A partitioner that casts its key to `byte[]` must use `keyBytes`.
