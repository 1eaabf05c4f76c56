"""Runs the MirrorMaker 2 of MIRROR_MAKER_CLASS_PATH with the manual's settings. It copies TOPIC to primary.TOPIC."""
import os
import subprocess


class MirrorMaker:
    """Appends each of its processes to processes, whose owner ends them."""

    def __init__(self, directory, primary_servers, standby_servers, topics, rest_port, processes, is_exactly_once=True, overrides=None):
        self.directory, self.processes = directory, processes
        settings = {
            "clusters": "primary,standby", "primary.bootstrap.servers": primary_servers, "standby.bootstrap.servers": standby_servers,
            "primary->standby.enabled": "true", "primary->standby.topics": topics, "primary.consumer.isolation.level": "read_committed",
            "standby.exactly.once.source.support": "enabled" if is_exactly_once else "disabled", "dedicated.mode.enable.internal.rest": "true",
            "listeners": f"http://127.0.0.1:{rest_port}", "rest.advertised.host.name": "127.0.0.1", "offset.flush.interval.ms": 1000,
            "refresh.topics.interval.seconds": 5, "emit.heartbeats.enabled": "false", "sync.topic.acls.enabled": "false",
            "offset.storage.partitions": 1, "status.storage.partitions": 1, "replication.factor": 1, "scheduled.rebalance.max.delay.ms": 0,
            **{f"{name}.replication.factor": 1 for name in (
                "checkpoints.topic", "heartbeats.topic", "offset-syncs.topic", "offset.storage", "status.storage", "config.storage")},
            **(overrides or {})}
        (directory / "mm2.properties").write_text("".join(f"{name}={value}\n" for name, value in settings.items()))
        self.start_process()

    def start_process(self):
        self.process = subprocess.Popen(
            ["java", "-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-cp", os.environ["MIRROR_MAKER_CLASS_PATH"],
             "org.apache.kafka.connect.mirror.MirrorMaker", self.directory / "mm2.properties"],
            stdout=(self.directory / "mm2.log").open("a"), stderr=subprocess.STDOUT)
        self.processes.append(self.process)

    def restart_process(self):
        self.process.kill()
        self.process.wait()
        self.start_process()
