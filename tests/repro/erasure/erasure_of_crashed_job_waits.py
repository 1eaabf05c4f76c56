#!/usr/bin/env python3
"""An erasure must work after the job's workers have crashed under load (known4-21).

--control kills the worker when all output is published."""
import time

from harness import IS_CONTROL, run_script, start_card_job, wait_for_output


def run_scenario(environment):
    cluster, generator, cards = start_card_job(environment)
    generator.start_load(lambda: cards[100:120], interval_seconds=0.002)
    time.sleep(3)
    if IS_CONTROL:
        generator.stop_load()
        wait_for_output(environment, "results", len(generator.payments))
        time.sleep(3)
    cluster.kill_nodes("worker")
    generator.stop_load()
    erasure = cluster.run_command("state", "erase", "card", cards[7], "--timeout", "120", is_required=False)
    has_card = bool(cluster.run_command("state", "get", "card", cards[7], is_required=False).stdout.count('"count"'))
    return has_card, f"Without a worker, the erasure exited with {erasure.returncode}, and has_card={has_card}."


run_script(run_scenario)
