#!/usr/bin/env python3
"""An expired entry of 1 MiB fails each lookup of its key with 422, and hides the live entries after it in a map.

A lookup has no expired entries, so it must equal `state get`, which shows only three small ones. --control makes the expired entries 1,000 bytes long.
"""

import json

from harness import IS_CONTROL, START_MILLIS, Cluster, log_event, require_result, run_main


def read_map_keys(cluster):
    """Returns the map keys of all pages, followed by the status code of a failed page."""
    map_keys, cursor = [], None
    for _ in range(10):
        status_code, response = cluster.look_up(["card-1"], ["notes"], cursor=cursor)
        if status_code != 200:
            return map_keys + [status_code]
        page = response["results"][0]["values"].get("notes", {"entries": []})
        map_keys += [entry["map_key"] for entry in page["entries"]]
        if not (cursor := page.get("next_cursor")):
            break
    return map_keys


def run_test():
    byte_count, later_millis = 1000 if IS_CONTROL else 1_100_000, START_MILLIS + 3_600_000
    with Cluster() as cluster:
        cluster.start_gateway()
        cluster.send_records(f"{START_MILLIS} card-1 memo {byte_count}", f"{START_MILLIS} card-1 note b {byte_count}")
        cluster.wait_for_input()
        cluster.send_records(f"{later_millis} card-1 note a 3", f"{later_millis} card-1 note c 3", f"{later_millis} card-1 pay 5")
        cluster.wait_for_input(later_millis)
        entries = json.loads(cluster.require_command("state get", "card", "card-1"))["entries"]
        require_result(len(entries) == 3, "state get omits the expired entries")
        status_code, response = cluster.look_up(["card-other", "card-1"])
        map_keys = read_map_keys(cluster)
        log_event(f"state get: {entries}; lookup: {status_code} {response}")
    return (
        status_code != 200 or map_keys != ["a", "c"],
        f"the lookup of all states has status {status_code}; the pages of the map gave {map_keys}, expected ['a', 'c']",
    )


if __name__ == "__main__":
    run_main(run_test)
