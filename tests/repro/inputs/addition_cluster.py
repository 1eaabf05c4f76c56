"""Three brokers, FileJob on the topic "input", and a producer whose Kafka timestamps fall at each addition, so that a merge would reverse keys."""

import json
import subprocess

from file_records import find_violations, read_results
from harness import KEYLANE_COMMAND, KafkaCluster, KeylaneCluster, get_time_millis, poll_until


class AdditionCluster:
    def __init__(self, cleanup, directory):
        self.directory = directory
        self.events = []
        self._cleanup = cleanup
        self._producer_count = 0
        self.kafka = KafkaCluster(cleanup, directory, 3)
        self.kafka.run_tool("create-topic", "input", "1,2,3/2,3,1")
        self.keylane = KeylaneCluster(cleanup, directory, "FileJob")
        (directory / "empty.jsonl").touch()

    def start_job(self):
        self.keylane.start_cluster(f"input={self.directory / 'empty.jsonl'}", f"output={self.directory / 'output'}", f"servers={self.kafka.servers}")

    def replace_producer(self):
        self._producer_count += 1
        self.kafka.run_tool("open-producer", f"producer-{self._producer_count}", "request.timeout.ms=5000")

    def send_events(self, event_count=500):
        events = [{"card": f"card-{index % 100}", "merchant": "merchant", "index": index, "time": 1_700_000_000_000 + index}
                  for index in range(len(self.events), len(self.events) + event_count)]
        self.events += events
        self.kafka.send_records("input", *(f"{event['card']}={json.dumps(event, separators=(',', ':'))}" for event in events),
                                producer=f"producer-{self._producer_count}", timestamp=get_time_millis() - 600_000 * self._producer_count)

    def start_addition(self, partition_count):
        """Returns the command's process once it asks for the pause, or has ended. A line of input continues it."""
        process = subprocess.Popen([*KEYLANE_COMMAND, "add-partitions", "--bootstrap-servers", self.kafka.servers, "--prompt", "input", str(partition_count)],
                                   stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        self._cleanup.callback(process.kill)
        process.first_line = process.stdout.readline()
        return process

    def add_partitions(self, partition_count):
        """Returns the exit code and the output of the command."""
        process = self.start_addition(partition_count)
        output = process.communicate("\n")[0]
        return process.returncode, (process.first_line + output).strip()

    def count_under_replicated(self):
        return int(self.kafka.run_tool("count-under-replicated")[0])

    def check_output(self, timeout_seconds=120):
        poll_until(lambda: len(read_results(self.directory / "output" / "cards")) >= len(self.events), timeout_seconds)
        return find_violations(self.events, read_results(self.directory / "output" / "cards"), "card")
