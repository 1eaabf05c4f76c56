#!/usr/bin/env python3
"""Two of three storage nodes are lost. The third has the last checkpoint, so a savepoint must save it, and a new cluster must restore it.
--case=election also restarts the leader before that. --case=remedy also starts one lost node on an empty directory. --control loses one node."""
import shutil
import time

from harness import IS_CONTROL, Cluster, InputGenerator, get_case, read_counts, run_script, wait_for_output


def run_scenario(environment):
    generator = InputGenerator(environment)
    environment.call_kafka("create", "results", 2)
    cluster = Cluster(environment, "cluster")
    cluster.start_cluster(key_group_count=4)
    generator.send_events([f"account-{index}" for index in range(50)])
    wait_for_output(environment, "results", 50, 180)
    time.sleep(2)
    for name in ("storage-1",) if IS_CONTROL else ("storage-1", "storage-2"):
        cluster.kill_nodes(name)
    if get_case("plain") != "plain":
        leader = cluster.get_status()["leader"]
        cluster.kill_nodes(leader)
        cluster.run_command("cluster", "start-node", leader)
    time.sleep(10)
    if get_case("plain") == "remedy":
        shutil.rmtree(next(path for path in cluster.directory.rglob("storage-1") if path.is_dir()))
        cluster.run_command("cluster", "start-node", "storage-1")
    savepoint = environment.directory / "rescued"
    exit_codes = {" ".join(command[:2]): cluster.run_command(*command, is_required=False).returncode
                  for command in (("savepoint", "create", savepoint), ("state", "export"), ("cluster", "stop"))}
    if exit_codes["savepoint create"] != 0:
        return True, f"exit_codes={exit_codes}"
    cluster.kill_nodes()
    restored = Cluster(environment, "restored")
    restored.start_cluster("--restore", savepoint, key_group_count=4)
    return read_counts(restored) != generator.sequences, f"exit_codes={exit_codes}"


run_script(run_scenario)
