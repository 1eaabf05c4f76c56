#!/usr/bin/env python3
"""A restore with --replace does not fit on the disks of the storage nodes.
The existing job must keep its state, and run after discard-import."""
import shutil
import subprocess
import time

from harness import Cluster, InputGenerator, compare_lines, create_random_padding, get_case, log_message, run_script, wait_for_output, wait_until


def run_scenario(environment):
    generator = InputGenerator(environment)
    environment.call_kafka("create", "results", 2)
    cluster = Cluster(environment, "cluster")
    disks = [environment.mount_tmpfs(cluster.directory / f"storage-{index}", 900) for index in range(3)]
    cluster.start_cluster(key_group_count=8, extra_settings=["storage.log-flush-size=32MiB", "storage.log-retention-size=16MiB"])
    accounts = [f"account-{index}" for index in range(3000)]
    generator.send_events(accounts, lambda account: create_random_padding(40_000))
    wait_for_output(environment, "results", len(accounts), 180)
    savepoint = environment.directory / "monday"
    is_import = get_case("restore") == "import"
    if is_import:
        savepoint.write_text(cluster.run_command("state", "export").stdout)
    else:
        cluster.run_command("savepoint", "create", savepoint)

    def log_state():
        status = cluster.get_status()
        log_message(f"free MiB: {[shutil.disk_usage(disk).free >> 20 for disk in disks]}; {status['job_state']}: {status['reason']}; {status['diagnosis']}")

    time.sleep(10)
    log_state()
    for disk in disks:
        subprocess.run(["mount", "-o", f"remount,size={(shutil.disk_usage(disk).used >> 20) + 50}m", disk], check=True)
    generator.start_load(lambda: accounts[:5], 0.2)
    time.sleep(5)
    log_state()
    restore = cluster.start_command(*(("state", "import") if is_import else ("savepoint", "restore")), "--replace", "--repeat-output", savepoint)
    for _ in range(6):
        if restore.poll() is None:
            time.sleep(10)
            log_state()
    restore.terminate()
    if environment.finish_keylane(restore).returncode == 0:
        return False, "the load did fit"
    cluster.run_command("state", "discard-import")
    generator.stop_load()
    generator.send_events(accounts[:50])
    for _ in range(8):
        log_state()
        if wait_until(lambda: len(environment.read_output("results")) >= sum(generator.sequences.values()), 20):
            break
    missing, unexpected = compare_lines(generator.list_expected_counts(), environment.read_output("results"))
    return bool(missing or unexpected), f"after discard-import, {len(missing)} results are missing and {len(unexpected)} unexpected"


run_script(run_scenario)
