#!/usr/bin/env python3
"""Reads a pattern while topics are created, bounded, raised and grown by planned additions, each beside a broker fault. Checks both outputs.

Kafka timestamps fall at each addition, so that a merge across a boundary would reverse keys. The control has no broker faults.
"""

import random
import signal
import time
from collections import Counter

from harness import KEYLANE_COMMAND, KafkaCluster, KeylaneCluster, get_time_millis, log_event, poll_until, run_command, run_script, wait_until

KEY_COUNT = 60


def add_options(parser):
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--elastic", action="store_true")


class InputTopic:
    def __init__(self, kafka, name):
        self.name = name
        self.partition_count = 2
        self.positions = []
        self.end_offsets = None
        self._kafka = kafka
        kafka.run_tool("create-topic", name, "1,2,3/2,3,1")
        self._open_producer()

    def send_events(self):
        indexes = range(len(self.positions), len(self.positions) + 3 * KEY_COUNT)
        self.positions += self._kafka.send_records(self.name, *(f"{self.name}-{index % KEY_COUNT}={index // KEY_COUNT + 1}" for index in indexes),
                                                   producer=self.name, timestamp=get_time_millis() - 600_000 * self.partition_count)

    def add_partitions(self, added_count):
        self.partition_count += added_count
        command = [*KEYLANE_COMMAND, "add-partitions", "--bootstrap-servers", self._kafka.servers, self.name, str(self.partition_count)]
        wait_until(lambda: run_command(command, timeout_seconds=200, checks_exit_code=False).returncode == 0, "a planned addition", 200)
        self._open_producer()

    def set_end(self, record_count):
        """Ends the topic after its first record_count records."""
        counts = Counter(partition for partition, _, _ in self.positions[:record_count])
        self.end_offsets = [counts[partition] for partition in range(self.partition_count)]

    def count_readable_records(self):
        return len(self.positions) if self.end_offsets is None else sum(self.end_offsets)

    def _open_producer(self):
        self._kafka.run_tool("open-producer", self.name, "request.timeout.ms=5000")


def find_violation(kafka, output_topic, expected_count):
    poll_until(lambda: len(kafka.read_topic(output_topic)) >= expected_count, 120, 2)
    rows, counts = kafka.read_topic(output_topic), Counter()
    for row in rows:
        counts[row[3]] += 1
        if row[4] != f"{counts[row[3]]}/{counts[row[3]]}":
            return f"result {counts[row[3]]} of {row[3]} in {output_topic} is {row[4]}"
    return None if len(rows) == expected_count else f"{output_topic} has {len(rows)} of {expected_count} results"


def run_scenario(options, cleanup, directory):
    generator = random.Random(options.seed)
    kafka = KafkaCluster(cleanup, directory, 3)
    kafka.run_tool("create-topic", "first", "1,2,3/2,3,1")
    kafka.run_tool("create-topic", "second", "3,1,2/2,3,1", "message.timestamp.before.max.ms=300000")
    topics = [InputTopic(kafka, f"input-{index}") for index in range(2)]
    for topic in topics:
        topic.send_events()
    keylane = KeylaneCluster(cleanup, directory, "PatternJob")
    settings = ["--set=checkpoint.mode=elastic"] if options.elastic else []
    keylane.start_cluster(kafka.servers, options=settings)
    for round_index in range(options.rounds + 1):
        is_last = round_index == options.rounds
        if is_crash := generator.random() < 0.5:
            keylane.kill_nodes()
        else:
            keylane.stop_cluster()
        broker_id, signal_number = generator.choice(kafka.broker_ids), generator.choice([signal.SIGKILL, signal.SIGTERM])
        read_counts = {topic.name: topic.count_readable_records() for topic in topics}
        if generator.random() < 0.6:
            topics.append(InputTopic(kafka, f"input-{len(topics)}"))
        if not options.control:
            kafka.stop_node(broker_id, signal_number)
        for topic in topics:
            topic.send_events()
            if generator.random() < 0.5:
                topic.add_partitions(generator.choice([1, 2]))
                topic.send_events()
            topic.end_offsets = None
            if topic is not topics[0] and not is_last and generator.random() < 0.7:
                topic.set_end(generator.randint(read_counts.get(topic.name, 0), len(topic.positions)))
        ends = [f"{topic.name}={','.join(map(str, topic.end_offsets))}" for topic in topics if topic.end_offsets]
        log_event(f"is_crash={is_crash} {signal_number.name} of {broker_id}, partitions={[topic.partition_count for topic in topics]} ends={ends}")
        keylane.start_cluster(kafka.servers, *ends, worker_count=generator.choice([1, 2, 3]), options=settings)
        if not options.control:
            kafka.start_node(broker_id)
        topics[0].add_partitions(1)
        topics[0].send_events()
        expected_count = sum(topic.count_readable_records() for topic in topics)
        for output_topic in ("first", "second"):
            if violation := find_violation(kafka, output_topic, expected_count):
                return True, f"{violation}; {keylane.get_status()}"
        time.sleep(2)
        wait_until(lambda: kafka.run_tool("count-under-replicated") == ["0"], "in-sync replicas", 150)
    return False, f"{expected_count} records of {len(topics)} topics are in both outputs, once and in order"


if __name__ == "__main__":
    run_script(run_scenario, __doc__, add_options, 1200)
