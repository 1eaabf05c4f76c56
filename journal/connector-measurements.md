# Speed of formats and connectors in release 0.2.0

The record is an order with a name and 2 or 2,000 items, each with a name and a number. The machine is an AMD EPYC virtual machine with
JDK 17. The benchmarks shared four cores with other processes, so the wall-clock times are upper bounds.

```sh
mvn -q -pl benchmarks/micro -am package -Dmaven.test.skip
class_path='benchmarks/micro/target/classes:benchmarks/micro/target/lib/*'
java -XX:+UseSerialGC -Xmn32m -cp "$class_path" io.keylane.benchmarks.connector.FormatBenchmark json
java -Xmx2g -cp "$class_path" io.keylane.benchmarks.connector.ConnectorBenchmark "$(mktemp -d)" BROKER_ADDRESS
java -cp "$class_path" io.keylane.benchmarks.connector.PublishBenchmark BROKER_ADDRESS sequences lz4 6 60 96000
```

Formats, in CPU time of one thread per record, in the fastest of ten rounds. Each writes one object repeatedly, which lets Protobuf reuse its size.
The figures are those of release 0.2.0, and exclude the later checks of JSON and Avro, which mainly slow down reads.

| Format | 2 items: bytes | Write, ns | Read, ns | 2,000 items: bytes | Write, µs | Read, µs |
|---|---|---|---|---|---|---|
| `Serializers.forRecord` | 45 | 50 | 50 | 30,016 | 34 | 36 |
| The same through `SerdeFormat` | 45 | 61 | 56 | 30,016 | 40 | 37 |
| Protobuf, generated class | 50 | 62 | 132 | 36,014 | 42 | 75 |
| Avro, generic record | 43 | 145 | 147 | 28,016 | 106 | 70 |
| JSON | 107 | 225 | 427 | 74,033 | 104 | 214 |

Connectors, with small orders as JSON, in ms: the median and range of five runs. A write is the encoding and one transaction. A read is a
new reader on one partition, with decoding. Kafka is one local broker.

| Connector | Write 100 | Read 100 | Write 200,000 | Read 200,000 |
|---|---|---|---|---|
| Files | 3 (2 to 6) | 2 (2 to 4) | 184 (136 to 247) | 78 (66 to 100) |
| Kafka | 12 (8 to 20) | 27 (26 to 34) | 199 (144 to 239) | 198 (156 to 215) |

Up to four threads parse a file, but one task passes its records on, so split large input into [independent files](../docs/guide/connectors.md#file-source). The [Nexmark queries](../examples/nexmark/README.md) time whole jobs.
