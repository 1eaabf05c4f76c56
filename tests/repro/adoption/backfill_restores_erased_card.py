#!/usr/bin/env python3
"""An erasure that exits with 0 during a backfill must not be undone by that backfill.

The card has no payment after the erasure. --control erases it after the backfill has finished."""
from harness import Cluster, HOUR, IS_CONTROL, IncompleteRun, Workload, run_script, wait_until

CARD = "card-0007"


def run_scenario(environment):
    workload, cluster = Workload(environment), Cluster(environment)
    history = workload.write_history("history", 1, 1500, 10 * HOUR)
    workload.send_payments(100, HOUR)
    cluster.start_job({})
    workload.wait_for_scores()
    options = {"merchants": "backfill", "backfill-offsets": "0,0", "backfill-history": history, "backfill-rate": 5000 if IS_CONTROL else 15}
    cluster.upgrade_job(options)
    cluster.start_gateway()

    def is_backfill_finished():
        results = cluster.look_up_keys("merchants", ["card-0001"]).get("results", [{"values": {}}])
        return results[0]["values"].get("merchants", {}).get("is_complete")

    if IS_CONTROL:
        wait_until(is_backfill_finished, "the backfill")
    results = [cluster.run_command("state erase", operator, CARD, check=False) for operator in ("card", "merchants")]
    if any(result.returncode != 0 for result in results):
        if any("backfill" in result.stderr.lower() for result in results):
            return False, "The erasure exited with 1, and named the backfill."
        raise IncompleteRun("The erasure failed for another reason.")
    cluster.upgrade_job({**options, "backfill-rate": 5000})
    wait_until(is_backfill_finished, "the backfill")
    values = cluster.look_up_keys("merchants", [CARD])["results"][0]["values"]
    if values:
        return True, (f"After exit code 0 and without a later payment, the erased card has {values['merchants']['windows']} "
                      f"of its {len(workload.group_payments()[CARD])} payments, with is_complete={values['merchants']['is_complete']}.")
    return False, "The erased card has no state."


run_script(run_scenario)
