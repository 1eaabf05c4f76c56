# Clients and connectors: finds in 0.4.0 (`11bd7881`)

Each script runs the unchanged distribution as separate processes, with default settings apart from small heaps, caches and 24 key groups. The `--control` of each find ran once and exited with 0.
The lookup scripts take the Avro and Protobuf jars from a built project. Two scripts need `cc`.

## inputs-1. After an upgrade from files to a `HybridSource`, the topic is read from offset 0 (hybrid_upgrade_ignores_offsets.py)

- **Class:** wrong answer (duplicates).
- **Promise:** FS4 ("starts each partition at the given offset"), P1; upgrades.md ("Output stays exactly once through everything on this page").
- **Symptom:** a job reads files, and its next version wraps that source in `HybridSource.create(files, topic, List.of(500L))`. `cluster upgrade` succeeds, and the 500 records that both hold are applied and published twice.
- **Runs:** 2 of 2, one with `--finished`, where the first version had finished.
- **Cause:** `AttemptPlanner.java:229` starts each new partition of a stored source at 0. That is right only for a partition that was added to a topic. The files keep their identities, so nothing refuses the upgrade.
- **Neighbors (not run):** a restore for the hybrid version. If retention has removed offset 0, the job stops. After a finished version, all live records are late for windows. A rollback has positions that the file source does not know.

## inputs-2. The same upgrade within the files makes all tasks read them at once (hybrid_upgrade_reorders_files.py)

- **Class:** wrong answer (order).
- **Promise:** FS7, P1.
- **Symptom:** with six files and two tasks, 28,281 and 29,099 of 30,000 results have the wrong position in their key's sequence. The job is `RUNNING`.
- **Runs:** 2 of 2.
- **Cause:** `HybridSource.java:84` answers `isSequential` from the live source. Only `KeyMovement.POSSIBLY_MOVED` gives the history one reader, and `AlignmentPlanner.java:76` uses that only for a source without stored positions.
- **Neighbors (not run):** an upgrade that removes `withIndependentFiles()` from a hybrid's history.

## inputs-3. With a reader that moves published files, two runs publish to one directory (second_run_beside_file_consumer.py)

- **Class:** wrong answer (duplicates).
- **Promise:** P3, IO16 ("Output of another run stops the job ... also if that run started later") with IO14 ("Readers may move or delete it").
- **Symptom:** `keylane run` starts beside a running cluster with the same output directory. Both publish, and revoke each other's claims in turn, 8 and 9 in all. The reader gets 4,094 and 1,407 records twice. Once the *first* job ended as `FAILED`, and the second exited with 0.
- **Runs:** 2 of 2. It is a race: an instance is refused if it sees a file of the other before the reader moves it, here within 50 ms.
- **Cause:** `DirectoryAdmission.java:71` and `:125` look only for `part-` files, although `.keylane/` has the other instance's claim and progress. A job whose claim was revoked claims again (`:54`).
- **Neighbors (not run):** a start on empty state after the first job has ended publishes everything again, without `--repeat-output`. Kafka's claims refuse that.

## inputs-4. A deleted rule returns if its tombstone has other bytes for the same key (deleted_rule_with_other_key_bytes.py)

- **Class:** wrong answer.
- **Promise:** BC1, BC3.
- **Symptom:** a rule has the JSON key `{"bank":…,"card":…}`, and its tombstone has the fields in the other order. The job reads no rule. After Kafka's cleaner has run and the job has restarted, the rule applies again. The topic has the guide's settings.
- **Runs:** 2 of 2.
- **Cause:** `KafkaBroadcastSource.java:80` identifies an entry by its decoded key, and Kafka compacts by bytes. It removes the tombstone and keeps the rule.
- **Neighbors (not run):** other whitespace, as from Python and Java producers; a registry's serde after a change of the key's schema id; a Protobuf key with another field order. Such keys can also be in different partitions.

## inputs-5. A grant for one state opens another operator (grant_opens_other_operator.py)

- **Class:** leak. It needs an operator whose name contains a slash, which `process` accepts.
- **Promise:** LK13.
- **Symptom:** with `gateway.readers=scoring:card/count`, that token reads the state `count` of `card`, and also all four states of the operator `card/count`.
- **Runs:** 2 of 2.
- **Cause:** `ReaderTokens.java:28` compares each grant as text with both `OPERATOR` and `OPERATOR/STATE`.
- **Neighbors (not run):** the grant for an operator `card/limits` opens the state `limits` of `card`. `state erase --map OPERATOR/STATE` has the same notation.

## inputs-6. `GatewayClient` ignores its timeout once a response has begun (client_ignores_timeout.py)

- **Class:** hang.
- **Promise:** the `timeout` of `GatewayClient`, 5 s by default; LK2 (a result "or else an error, also during faults").
- **Symptom:** the connection stalls after 8 KiB of a response, as in a partition or a pause of the gateway. `lookUpKeys` and `lookUpKeysAsync` still wait after 150 s. The script raises `gateway.timeout` to 4 s, for busy machines.
- **Runs:** 2 of 2, each with both methods.
- **Cause:** `GatewayClient.java:105` relies on `HttpRequest.timeout`, which on JDK 17 ends when the headers arrive.
- **Neighbors (not examined):** other users of the JDK's `HttpClient`.

## inputs-7. An addition beside a stopped broker makes later ones depend on both other brokers (boundary_topic_lacks_replicas.py)

- **Class:** other broken promise.
- **Promise:** AP4 (a failed command can be repeated).
- **Symptom:** the first `add-partitions` runs while one of three brokers is down, and that broker returns. While another one is down, each later command fails after two minutes, during which the producers are paused. The input is writable.
- **Runs:** 2 of 2, each with two commands.
- **Cause:** `PartitionAddition.java:82` takes the replica count from the brokers that are up, and sets `min.insync.replicas=2` for those two replicas. Nothing checks or repairs an existing topic.
- **Neighbors (not run):** if the broker fails between the proposal and the confirmation, the jobs wait until it returns. With one broker up, the topic has one replica, on which each worker's start then depends.

## inputs-8. One empty file disables the drift limit of a file sequence (empty_file_disables_drift.py)

- **Class:** other broken promise.
- **Promise:** FS6.
- **Symptom:** with a drift of 60 events and an empty last file, the job reads all 50,000 events ahead of the watermark. Without that file, it reads 70.
- **Runs:** 2 of 2.
- **Cause:** `SourceInput.java:119` pauses a reader only if each of its unended files is ahead. A file without event times does not hold the watermark (`SourcePartition.lacksEventTimes`), but never counts as ahead.
- **Neighbors (not run):** a CSV file with only a header, a file whose records a filter drops, and such a file in a hybrid's history.

## inputs-9. `lookup.py` prints other numbers than the state has (python_client_rounds_decimals.py)

- **Class:** wrong answer, only for decimals of over 15 to 17 digits.
- **Promise:** LK5, LK17.
- **Symptom:** `state get` prints 1234.567890123456789012, and `lookup.py` 1234.567890123457.
- **Runs:** 2 of 2.
- **Cause:** `examples/lookups/lookup.py:34` parses numbers as floats. **Neighbors:** by the same line, 10.50 is printed as 10.5.

## What passed

The machine was overloaded, so no time limit was judged.

- **random_lookup_faults.py** (seeds 1 and 5; seed 2 with `--elastic`): `GatewayClient` with an unlimited and a limited token, two gateways, and string, Avro and Protobuf keys, at 150 records/s. The 28 faults were kills and pauses of each role, kills of all storage nodes or workers,
  wipes (skipped while a shard was under-replicated), upgrades and restores. All 148,456 keys of 33,068 answered lookups equal the model; 86,199 were also compared with their checkpoint's offsets, and 73,782 had a `min_checkpoint`.
  None was stale by over 1.2 s. The only errors were `unavailable` and `job_replaced`. The checker reported 3 of 3 planted errors.
- **random_file_faults.py** (seed 1 `--mode elastic`, seed 3 `--mode chained`): 120,000 events in sequences of 25 files, some with gzip, into a plain and a rolling directory, beside a reader that moves files. Each result appeared once and in order through 14 kills, pauses, crashes, rescales, restores and imports.
- **random_output_errors.py** (1 run): EIO before or after the sinks' renames, syncs, writes and deletions caused 19 attempts. All three outputs of 20,000 events were exact.
- **random_addition_faults.py** (1 run): six planned additions, each with a killed, stopped or paused broker or controller. Four commands failed and were repeated. All 9,000 results were in order, without a merge.
- **random_table_faults.py** (1 run): a table of a million keys in heaps of 512 MiB, with 320,000 updates, two kills, two pauses and two planned additions to its topic. All 24,000 answers equal the model.

## Leads

None of these was run.

- A planned addition relies on `PartitionCountCheck` to withhold later records. If the old partitions' leaders have lost their controller and the worker cannot reach the others, it could read past the boundary. The manual lists that case only for unplanned additions.
- `add-partitions` once waited 60 s for a paused broker, with the producers paused: its `Admin` client has Kafka's default timeouts.
- `DirectoryAdmission` stores claims as empty directories. `find -empty -delete`, or a copy that omits them, could lower the generation in later file names.
- A restore into a directory that an unrelated instance has written is accepted, whereas Kafka's claims refuse it.
- `GatewayClient` keeps Jackson's limits of 1,000 digits and 50,000 characters in a field name, which the gateway can exceed. It reads -0.0 as 0.
- An Avro `bytes` key with a character above U+00FF could be looked up as another key, because `JsonComparison` compares no strings.
- Not tried: a power loss of the output directory, lookups with TLS or network partitions, and tables beyond a million keys.
