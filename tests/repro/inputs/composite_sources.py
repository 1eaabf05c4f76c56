#!/usr/bin/env python3
"""A HybridSource whose history is a topic or another HybridSource must give each record one result, in order and before the watermark.

Each --case is one combination. The control leaves out its added partitions.
"""

import time
from collections import Counter

from file_records import read_results
from harness import KEYLANE_COMMAND, KafkaCluster, KeylaneCluster, log_event, poll_until, run_command, run_script

KEY_COUNT = 50


class Scenario:
    def __init__(self, options, cleanup, directory):
        self.options = options
        self.directory = directory
        self.kafka = KafkaCluster(cleanup, directory, 1)
        self.keylane = KeylaneCluster(cleanup, directory, "CompositeJob")
        self.sequence = 0
        self.delay_micros = 0
        self.partition_counts = {"old": 2, "new": 3}
        for topic, count in self.partition_counts.items():
            self.kafka.run_tool("create-topic", topic, "/".join("1" * count))

    def create_events(self, round_count):
        self.sequence += round_count
        return [(f"key-{key}", self.sequence - index) for index in reversed(range(round_count)) for key in range(KEY_COUNT)]

    def write_files(self, name, file_count=3):
        (self.directory / name).mkdir()
        for index in range(file_count):
            (self.directory / name / f"{index}.csv").write_text("key,sequence\n" + "".join(f"{key},{value}\n" for key, value in self.create_events(10)))

    def write_topic(self, topic, round_count=20):
        self.kafka.run_tool("open-producer", "writer")
        self.kafka.send_records(topic, *(f"{key}={value}" for key, value in self.create_events(round_count)))

    def get_ends(self, topic):
        return ",".join(str(self.kafka.get_end_offset(topic, partition)) for partition in range(self.partition_counts[topic]))

    def add_partition(self, topic, is_planned):
        if self.options.control:
            return
        self.partition_counts[topic] += 1
        if is_planned:
            run_command([*KEYLANE_COMMAND, "add-partitions", f"--bootstrap-servers={self.kafka.servers}", topic, str(self.partition_counts[topic])])
        else:
            self.kafka.run_tool("add-partitions", topic, self.partition_counts[topic])
            time.sleep(1)

    def create_arguments(self, sources):
        return [self.kafka.servers, str(self.directory), str(self.delay_micros), *sources.split()]

    def start_job(self, sources):
        settings = ["--set=checkpoint.mode=elastic"] if self.options.elastic else []
        self.require_success(self.keylane.start_cluster(*self.create_arguments(sources), worker_count=self.options.workers, options=settings,
                                                        checks_exit_code=False))

    def upgrade_job(self, sources):
        self.require_success(self.keylane.run_keylane("cluster upgrade", f"--class-path={self.keylane.class_path}", "--", *self.create_arguments(sources),
                                                      checks_exit_code=False, timeout_seconds=300))

    def require_success(self, result):
        assert result.returncode == 0, result.stderr[-900:]

    def check_results(self):
        expected_count = self.sequence * KEY_COUNT
        poll_until(lambda: len(read_results(self.directory / "output")) >= expected_count, 60)
        results = read_results(self.directory / "output")
        violations = +Counter(missing=expected_count - len(results), misnumbered=sum(row["count"] != row["sequence"] for row in results),
                              late=sum(row["late"] for row in results))
        status = self.keylane.get_status()
        assert not violations and status["job_state"] != "FAILED", f"{dict(violations)} {status['job_state']} {status.get('reason')}"
        log_event(f"{expected_count} results are right at attempt={status['attempt']}")

    def check_continuation(self, topic="new"):
        self.check_results()
        assert self.keylane.restart_worker("worker-0"), self.keylane.find_log_lines("ERROR|Cannot start")[-1:]
        self.write_topic(topic)
        self.check_results()


def run_nested_history(scenario):
    scenario.write_files("archive")
    scenario.write_files("recent")
    scenario.write_topic("new")
    scenario.start_job("hybrid hybrid files archive files recent 0,0,0 topic new - 0,0,0")
    scenario.check_continuation()


def run_nested_live(scenario):
    scenario.write_files("archive")
    scenario.write_files("recent")
    scenario.write_topic("new")
    scenario.start_job("hybrid files archive hybrid files recent topic new - 0,0,0 0,0,0,0,0,0")
    scenario.check_continuation()


def run_topic_switch(scenario):
    scenario.write_topic("old")
    scenario.start_job("topic old -")
    scenario.check_results()
    scenario.write_topic("old")
    scenario.write_topic("new")
    scenario.upgrade_job(f"hybrid topic old {scenario.get_ends('old')} topic new - 0,0,0")
    scenario.check_continuation()


def run_hybrid_topic_switch(scenario):
    scenario.write_files("archive")
    scenario.write_topic("old")
    scenario.start_job("hybrid files archive topic old - 0,0")
    scenario.check_results()
    scenario.add_partition("old", True)
    scenario.write_topic("old")
    scenario.check_results()
    scenario.write_topic("old")
    scenario.write_topic("new")
    scenario.upgrade_job(f"hybrid hybrid finished 3 topic old {scenario.get_ends('old')} 0,0 topic new - 0,0,0")
    scenario.check_continuation()
    scenario.upgrade_job(f"hybrid hybrid finished 3 finished {scenario.partition_counts['old']} 0,0 topic new - 0,0,0")
    scenario.kafka.run_tool("delete-topic", "old")
    scenario.check_continuation()


def run_three_tiers(scenario):
    scenario.delay_micros = 2000
    scenario.write_files("archive")
    for topic in ("old", "new"):
        scenario.write_topic(topic)
        scenario.add_partition(topic, topic == "new" or scenario.options.planned)
        scenario.write_topic(topic)
    starts = {topic: ",".join("0" * count) for topic, count in scenario.partition_counts.items()}
    scenario.start_job(f"hybrid hybrid files archive topic old {scenario.get_ends('old')} {starts['old']} topic new - {starts['new']}")
    scenario.check_continuation()


def run_grown_history(scenario):
    scenario.delay_micros = 2000
    for is_planned in (True, scenario.options.planned):
        scenario.write_topic("old")
        scenario.add_partition("old", is_planned)
    scenario.write_topic("old")
    scenario.write_topic("new")
    scenario.add_partition("new", True)
    scenario.write_topic("new")
    scenario.start_job(f"hybrid topic old {scenario.get_ends('old')} topic new - {','.join('0' * scenario.partition_counts['new'])}")
    scenario.check_continuation()


def run_growing_history(scenario):
    scenario.write_topic("old", 100)
    scenario.write_topic("new")
    scenario.delay_micros = 8000
    scenario.start_job(f"hybrid topic old {scenario.get_ends('old')} topic new - 0,0,0")
    scenario.add_partition("old", scenario.options.planned)
    scenario.check_continuation()


def run_forgotten_history(scenario):
    scenario.write_topic("old")
    arguments = scenario.create_arguments(f"hybrid topic old {scenario.get_ends('old').split(',')[0]} topic new - 0,0,0")
    start = scenario.keylane.start_cluster(*arguments, checks_exit_code=False)
    log_event(f"exit_code={start.returncode}: {start.stderr[-600:]}")
    assert not read_results(scenario.directory / "output"), "the job has started without a partition of its history"
    assert "an offset of 0 omits" in start.stderr, "the job was not refused"


CASES = {name[4:].replace("_", "-"): function for name, function in list(globals().items()) if name.startswith("run_") and function.__module__ == __name__}


def add_options(parser):
    parser.add_argument("--case", choices=CASES, required=True)
    parser.add_argument("--workers", type=int, default=2)
    parser.add_argument("--elastic", action="store_true")
    parser.add_argument("--planned", action="store_true", help="plan all additions")


def run_scenario(options, cleanup, directory):
    try:
        CASES[options.case](Scenario(options, cleanup, directory))
    except AssertionError as violation:
        return True, str(violation)
    return False, "each record has one result, in order"


if __name__ == "__main__":
    run_script(run_scenario, __doc__, add_options)
