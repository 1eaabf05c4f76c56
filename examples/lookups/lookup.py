#!/usr/bin/env python3
"""Prints the committed state of string keys, as one line of JSON per key. Needs only the standard library."""

import argparse
import json
import ssl
import sys
import urllib.error
import urllib.request
from pathlib import Path


def print_results(body: str) -> None:
    """Prints the text of each result unchanged, because a float would round its decimals."""
    decoder = json.JSONDecoder(parse_int=str)
    position = body.index("[")
    while body[position] != "]":
        start = position + 1
        position = decoder.raw_decode(body, start)[1]
        print(body[start:position])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url", help="the URL that keylane gateway prints")
    parser.add_argument("token_file", type=Path)
    parser.add_argument("operator")
    parser.add_argument("keys", nargs="+")
    parser.add_argument("--state", action="append", help="default: all states that the token may read")
    parser.add_argument("--ca-file", help="the cluster's ca.crt, for HTTPS")
    options = parser.parse_args()

    request = urllib.request.Request(
        options.url.rstrip("/") + "/v1/lookup",
        data=json.dumps({"operator": options.operator, "keys": options.keys, "states": options.state}).encode(),
        headers={
            "Authorization": "Bearer " + options.token_file.read_text().strip(),
            "Content-Type": "application/json",
        },
    )
    tls_context = ssl.create_default_context(cafile=options.ca_file)
    try:
        with urllib.request.urlopen(request, timeout=5, context=tls_context) as response:
            print_results(response.read().decode())
    except urllib.error.HTTPError as error:
        sys.exit(f"The lookup failed with status {error.code}: {error.read().decode()}")
    except OSError as error:
        sys.exit(f"Cannot reach {options.url}: {error}")


if __name__ == "__main__":
    main()
