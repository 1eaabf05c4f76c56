#!/usr/bin/env python3
"""examples/lookups/lookup.py prints a BigDecimal of over 17 digits as another number. --control stores one of 6 digits."""

import json
import sys
from decimal import Decimal

from harness import HOST, run_command, run_script, wait_until
from lookup_cluster import has_state, start_lookup_job


def run_scenario(options, cleanup, directory):
    amount = Decimal("1234.56" if options.control else "1234.567890123456789012")
    key = f"balance-{amount}"
    kafka, keylane = start_lookup_job(cleanup, directory)
    _, port = keylane.start_gateway()
    kafka.send_records("input", f"{key}=1")
    wait_until(lambda: has_state(keylane, port, key, "account"), "the state of the key")
    output = run_command([sys.executable, "examples/lookups/lookup.py", f"http://{HOST}:{port}", str(keylane.directory / "security" / "reader.token"),
                          "account", key]).stdout
    stored = json.loads(keylane.run_keylane("state get", "account", key).stdout, parse_float=Decimal)["entries"][0]["value"]["amount"]
    printed = json.loads(output, parse_float=Decimal)["values"]["balance"]["amount"]
    return printed != amount, f"state get prints {stored}, and lookup.py {printed}"


if __name__ == "__main__":
    run_script(run_scenario, __doc__)
