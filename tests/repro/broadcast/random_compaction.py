#!/usr/bin/env python3
"""Writes 40 days of random rules to a replicated topic, while Kafka's cleaners run and brokers, leaders, settings and workers change.

Each answer of each worker must be the value of the full history, or a refusal. Refusals of current reads are counted separately: only a key whose
last record is invalid, or that precedes an addition, may have one. The control has no faults and no changes.
"""

from harness import DAY_SECONDS, KafkaCluster, KeylaneCluster, RuleClient, get_time_millis, log_event, run_script, wait_until
from collections import Counter
import random
import signal
import time

KEYS = [f"rule-{index}" for index in range(40)]
INVALID_VALUE = "invalid-unchecked"


def add_options(parser):
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--add-partitions", action="store_true")


def write_rules(kafka, generator, history, producer):
    kafka.run_tool("open-producer", producer, f"transactional.id={producer}", f"compression.type={generator.choice(['none', 'lz4', 'gzip'])}")
    kafka.run_tool("open-producer", "plain", "enable.idempotence=false", "max.in.flight.requests.per.connection=1")
    for mode in generator.choices(["plain", "commit", "abort"], k=4):
        updates = [(key, generator.choices([str(len(history)), None, INVALID_VALUE], [12, 6, 1])[0]) for key in generator.sample(KEYS, 6)]
        if mode != "plain":
            kafka.run_tool("begin-transaction", producer)
        positions = kafka.send_records("rules", *(key if value is None else f"{key}={value}" for key, value in updates),
                                       producer="plain" if mode == "plain" else producer)
        if mode != "plain":
            kafka.run_tool(f"{mode}-transaction", producer)
        if mode != "abort":
            history += [(position[2] + 750, key, value) for position, (key, value) in zip(positions, updates)]
        time.sleep(0.01)


def run_scenario(options, cleanup, directory):
    kafka = KafkaCluster(cleanup, directory, 3, has_fault_library=True)
    keylane = KeylaneCluster(cleanup, directory, kafka)
    client = RuleClient(kafka, keylane, replicas="1,2,3/2,3,1")
    kafka.run_tool("create-topic", "rules", "1,2/2,3", *client.GUIDE_SETTINGS, "segment.ms=86400000", "min.cleanable.dirty.ratio=0.01",
                   "min.insync.replicas=1")
    generator = random.Random(options.seed)
    history, partition_count, addition_millis, counts, wrong_answers = [], 2, 0, Counter(), []

    def inject_fault(names):
        nonlocal partition_count, addition_millis
        name = "none" if options.control else generator.choice(names)
        log_event(name)
        if name == "restart-broker":
            broker_id = generator.choice(kafka.broker_ids)
            kafka.stop_node(broker_id, generator.choice([signal.SIGKILL, signal.SIGTERM]))
            kafka.start_node(broker_id)
            time.sleep(12)
            wait_until(lambda: kafka.run_tool("count-under-replicated") == ["0"], "in-sync replicas", 120)
        elif name == "reassign":
            kafka.run_tool("reassign-partition", "rules", generator.randrange(2), ",".join(map(str, generator.sample(kafka.broker_ids, 2))))
        elif name == "add-partition" and options.add_partitions:
            partition_count += 1
            kafka.run_tool("add-partitions", "rules", partition_count)
            addition_millis = history[-1][0]
            time.sleep(2)

    def check_reads(round_index):
        now_millis = get_time_millis()
        times = [now_millis, *(generator.choice(history)[0] + generator.choice([-1, 0]) for _ in range(25))]
        reads = {f"{round_index}{index:05}": read for index, read in enumerate((key, time_millis) for key in KEYS for time_millis in times)}
        kafka.send_records("input", *(f"card-{generator.randrange(50)}={request_id};{key};{time_millis}" for request_id, (key, time_millis) in reads.items()))
        wait_until(lambda: sum(row[4].split(";")[0] in reads for row in kafka.read_topic("output")) == len(reads), "all answers", 120)
        for request_id, _, _, result in (row[4].split(";") for row in kafka.read_topic("output") if row[4].split(";")[0] in reads):
            key, time_millis = reads[request_id]
            versions = [(activation, value) for activation, other, value in history if other == key and activation <= time_millis]
            valid = [version for version in versions if version[1] != INVALID_VALUE]
            expected = valid[-1][1] or "absent" if valid else "absent"
            may_be_refused = (time_millis < now_millis - 7 * DAY_SECONDS * 1000 + 120_000 or bool(versions) and versions[-1][1] == INVALID_VALUE
                              or any(activation <= addition_millis for activation, _ in versions))
            counts["refusals" if result == "refused" else "values"] += 1
            if result != expected and not (result == "refused" and may_be_refused):
                wrong_answers.append((key, time_millis - now_millis, expected, result))

    for day in range(-40, 1, 4):
        kafka.set_clock_offset(day * DAY_SECONDS)
        write_rules(kafka, generator, history, f"transactional{day}")
        time.sleep(1.5)
        inject_fault(["none", "reassign", "reassign", "restart-broker", "add-partition"])
    log_event(f"The topic has {len(kafka.read_topic('rules'))} of {len(history)} records")
    keylane.start_cluster("format=parser")
    for round_index in range(1, 5):
        check_reads(round_index)
        inject_fault(["reassign", "restart-broker", "add-partition"])
        write_rules(kafka, generator, history, f"round-{round_index}")
        keylane.restart_worker(f"worker-{round_index % 2}")
        time.sleep(3)
    check_reads(5)
    dead_names = [node["name"] for node in keylane.list_nodes() if not keylane.is_alive(node)]
    return bool(wrong_answers or dead_names), f"{dict(counts)}, {len(wrong_answers)} wrong: {wrong_answers[:8]}, dead nodes: {dead_names}"


run_script(run_scenario, __doc__, add_options, 900)
