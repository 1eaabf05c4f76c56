#!/usr/bin/env python3
"""After an erasure with --no-wait, the status must not show that the last byte is gone while storage nodes have the entries.

A storage node is down, so the purge waits, and a savepoint of that time has the deleted entries. After the purge, the job is
restored from that savepoint, which is then deleted. --control omits the restore."""
import time

from harness import IS_CONTROL, find_files_with_bytes, log_message, run_script, start_card_job, wait_until


def run_scenario(environment):
    cluster, generator, cards = start_card_job(environment, card_count=2000)
    erased_cards = cards[100:120]
    cluster.kill_nodes("storage-2")
    cluster.run_command("state", "erase", "card", cards[7], "--no-wait", "--map", "merchant/seen-cards")
    time.sleep(10)
    cluster.run_command("state", "erase", "card", *erased_cards, "--no-wait", "--map", "merchant/seen-cards")
    savepoint = environment.directory / "savepoint"
    cluster.run_command("savepoint", "create", savepoint)
    cluster.run_command("cluster", "start-node", "storage-2")

    def list_stored_cards():
        return [card for card in erased_cards if any(find_files_with_bytes(cluster.directory / node["name"], card) for node in cluster.list_nodes("storage"))]

    def have_all_erasures(field):
        return all(erasure[field] is not None for erasure in cluster.get_status()["erasures"])

    wait_until(lambda: have_all_erasures("purge_epoch_millis"), 120, "the purges")
    log_message(f"After the purges, the storage nodes have {len(list_stored_cards())} erased cards.")
    if not IS_CONTROL:
        cluster.run_command("savepoint", "restore", "--replace", savepoint)
    cluster.run_command("savepoint", "delete", savepoint)
    if not wait_until(lambda: have_all_erasures("completion_epoch_millis"), 120):
        return False, "The status does not show that the last byte is gone."
    time.sleep(20)
    status_lines = environment.run_keylane("status", "--dir", cluster.directory, is_logged=False).stdout.splitlines()
    log_message(f"status: {[line for line in status_lines if 'rasure' in line]}")
    stored_cards = list_stored_cards()
    return (
        bool(stored_cards),
        f"The status shows that the last byte is gone, and the storage nodes have {len(stored_cards)} of {len(erased_cards)} erased cards.",
    )


run_script(run_scenario)
