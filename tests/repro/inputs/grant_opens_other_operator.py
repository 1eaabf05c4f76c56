#!/usr/bin/env python3
"""A reader that is limited to the state "count" of the operator "card" reads all states of the operator "card/count".

--control names that operator "card-count". A version that refuses the name or the grant at its start passes.
"""

from harness import RunError, run_script, wait_until
from lookup_cluster import has_state, post_lookup, start_lookup_job


def run_scenario(options, cleanup, directory):
    operator = "card-count" if options.control else "card/count"
    try:
        kafka, keylane = start_lookup_job(cleanup, directory, operator, options=["--set=gateway.readers=scoring:card/count"])
    except RunError as error:
        if options.control or f"'{operator}'" not in str(error):
            raise
        return False, "the name is refused"
    _, port = keylane.start_gateway()
    kafka.send_records("input", "key-1=1")
    wait_until(lambda: has_state(keylane, port, "key-1", operator), "the state of the key")
    responses = {name: post_lookup(keylane, port, "reader-scoring", operator=name, keys=["key-1"]) for name in ("card", operator)}
    return all(status_code == 200 for status_code, _ in responses.values()), str(responses)


if __name__ == "__main__":
    run_script(run_scenario, __doc__)
