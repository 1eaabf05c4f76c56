"""Mirrors topics of a JobCluster on its own broker with MirrorMaker 2, and restores savepoints on those copies."""

import sys
import time
from pathlib import Path

from harness import BASE_PORT, IncompleteRun, log_event

sys.path.append(str(Path(__file__).resolve().parent.parent / "operator"))
from mirror_maker import MirrorMaker  # noqa: E402


def start_mirror(cluster, topics):
    return MirrorMaker(cluster.directory, cluster.servers, cluster.servers, ",".join(topics), BASE_PORT + 140, cluster.children,
                       overrides={"emit.checkpoints.enabled": "false"})


def restore_on_mirror(cluster, path):
    """Starts the cluster from path, and repeats that while the mirror is behind."""
    deadline = time.monotonic() + 180
    while True:
        try:
            return cluster.start_cluster("--restore", path, "--translate-offsets")
        except IncompleteRun as refusal:
            if time.monotonic() > deadline or not any(cause in str(refusal) for cause in ("is behind the savepoint", "does not exist", "input lacks")):
                raise
            log_event(f"refused: {str(refusal)[:300]}")
