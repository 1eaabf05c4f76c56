"""Runs jobs/OperatorJob.java on one worker, with input topics of one partition."""

import json
import time

from harness import IncompleteRun, wait_until
from job_cluster import JobCluster
from temporal_model import Event

START_MILLIS = 1_700_000_000_000
MINUTE_MILLIS = 60_000
DISORDER_MILLIS = 5 * MINUTE_MILLIS
DAY_MILLIS = 1440 * MINUTE_MILLIS


class OperatorCluster(JobCluster):
    def __init__(self, job_options, settings=(), job_class="OperatorJob", first_events=()):
        settings = ["job.key-groups=16", "worker.warm-up=0s", "checkpoint.interval=200ms", *settings]
        super().__init__(job_class, job_options, workers=1, tasks=2, settings=settings)
        self.event_count, self.first_events = 0, first_events

    def start_processes(self):
        super().start_processes()
        self.create_topic("input", 1)
        self.create_topic("other", 1)
        self.send_records([self.format_event("input", 0, *event) for event in self.first_events])
        self.start_cluster()

    @staticmethod
    def format_event(topic, event_id, key, millis, event_type):
        return topic, 0, key, json.dumps(Event(event_id, key, START_MILLIS + millis, 1, event_type)._asdict(), separators=(",", ":"))

    def send_events(self, events, topic="input"):
        """Each event is (key, milliseconds after START_MILLIS, type). Returns their ids once the job has published the copy of the last."""
        ids = range(self.event_count + 1, self.event_count + 1 + len(events))
        self.event_count = ids[-1]
        self.send_records([self.format_event(topic, event_id, *event) for event_id, event in zip(ids, events)])
        self.require_value(f"{topic} {ids[-1]} ")
        return list(ids)

    def advance_watermark(self, millis, topic="input"):
        self.send_events([("clock", millis + DISORDER_MILLIS + 1, 0)], topic)

    def list_results(self):
        rows = [line.split() for line in self.read_output() if line.startswith("result ")]
        return [Event(int(row[1]), row[2], int(row[3]) - START_MILLIS, int(row[4]), 1) for row in rows]

    def wait_for_watermark(self, millis):
        """Returns once all timers up to millis after START_MILLIS have fired, and their output has had time to arrive."""
        if not wait_until(lambda: self.get_watermark() >= START_MILLIS + millis, 240):
            raise IncompleteRun(f"The watermark has not reached millis={millis}: {self.describe_status()}")
        time.sleep(2)

    def get_watermark(self):
        return (self.query_leader("/dashboard/data").get("samples") or [{}])[-1].get("watermark") or 0

    def count_outcomes(self, outcome):
        return sum(entry["count"] for entry in self.get_status()["record_counts"] if entry["outcome"] == outcome and entry["operator"] == "operator")

    def lower_watermark(self, millis):
        self.run_checked(["state", "lower-watermark"], time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime((START_MILLIS + millis) // 1000)))
        if not wait_until(lambda: self.get_watermark() == START_MILLIS + millis, 60):
            raise IncompleteRun(f"The status lacks the lowered watermark: {self.describe_status()}")
