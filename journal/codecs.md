# Codecs

**Problem.** JSON, record serializers and the Kafka connector took a third of a worker's CPU time. The target of 2.8 us per event **is not met**.

## In a worker

`benchmarks/run headline --sampled --rate 60000 --seconds 50`, with 500,000 cards, one worker of two tasks and checkpoints of 100 ms, on three cores of a busy machine.
Each column is one verified run, with 20 s of async-profiler samples. The second also has other changes of the record path, which may have removed serializer calls.

| us per event | Before | After | Change |
|---|---|---|---|
| JSON parsing | 1.01 | 0.41 | `JsonReader` |
| Output encoding | 0.68 | 0.46 | `JsonWriter` |
| Serializers | 1.15 | 0.89 | No branch on a number's size; ASCII strings checked by words |
| Outbox compression | 0.61 | 0.36 | LZ4 |
| Publisher | 0.85 | 0.80 | None |
| Fetcher; decoding of batches | 0.51; 0.23 | 0.47; 0.22 | None. The fetcher's cost is mostly per request. |
| **Total** | **5.04** | **3.62** | |

## JSON libraries

A loop over 20,000 generated payments, five rounds of thread CPU time, on the same machine.

| Parser | ns | Malformed input that it accepted |
|---|---|---|
| Jackson 2.22 streaming, with the job's validation | 550 to 940 | |
| Jackson 3.3 with a name matcher | 900 to 960 | |
| fastjson2 2.0.66, streaming; binding | 330 to 410; 250 to 350 | `01`, `+1`, a missing or trailing comma, single quotes, a raw tab, `1.5` as a long |
| dsl-json 2.0.2, streaming | 300 to 470 | `+1`, a raw tab |

With their defaults, the fast libraries accept invalid records. So `io.keylane.json.stream` has one complete reader without a fallback, which `JsonStreamTest` compares with Jackson on mutated documents.
The Flink peer uses the same reader and writer. `JsonFormat` stays on Jackson, at about 1,800 ns per read, 850 per write and 2,700 per write of state. A shortcut of its UTF-8 check for ASCII gained nothing measurable.

## Compression

| Outbox of 1,500 generated scores | ns per score | Bytes |
|---|---|---|
| None | 0 | 178 |
| Zstandard 1; -1; -3 | 440 to 560; 360 to 440; 300 | 31; 45; 56 |
| LZ4, chosen | 240 to 260 | 56 |

LZ4 sends 75 more bytes per event to the three replicas. Use Zstandard again if the network is the limit.

**Output is still compressed twice.** An outbox of finished Kafka batches needs one batch per task, epoch and partition, and a request carries one batch per partition.
With hundreds of partitions, such a batch has about one record. That was reasoned, not built.

## Map keys that are not `Comparable`

The guess was that Jackson leaves them unsorted. It failed the first write instead. Values now keep the map's order, and such a type is refused as a key at the start.

## Next steps

`JsonFormat` could skip reading back the state values of plain records, and bind them through `JsonReader`. The publisher copies each record twice before it compresses it.
