#!/usr/bin/env python3
"""One row among 5,000 has a stray quote, a backslash before a quote, or a Latin-1 byte. The job has dead letters (FS1, IO12).

All other rows must reach the output, and that row either the output or the dead letters.
--control has the same defects in JSON Lines, and a CSV row with too many cells.
"""

import json

from harness import IS_CONTROL, get_error_line, read_output, run_scenario

ROW_COUNT = 5000
MALFORMED_ID = 4000
CASES = {"stray-quote": ("csv", b'%d,"Best" Shop'), "backslash-quote": ("csv", b'%d,"the \\"Best\\" Shop"'), "latin-1": ("csv", b"%d,Caf\xe9 Central")}
CONTROL_CASES = {
    "stray-quote": ("jsonl", b'{"id":%d,"note":""Best" Shop"}'),
    "latin-1": ("jsonl", b'{"id":%d,"note":"Caf\xe9 Central"}'),
    "extra-cell": ("csv", b"%d,Best,Shop"),
}


def check_dead_letters(workspace):
    workspace.compile_job("TableJob")
    violations = []
    for name, (file_format, malformed_line) in (CONTROL_CASES if IS_CONTROL else CASES).items():
        lines = [(f"{row_id},shop" if file_format == "csv" else json.dumps({"id": row_id, "note": "shop"})).encode() for row_id in range(ROW_COUNT)]
        lines[MALFORMED_ID] = malformed_line % MALFORMED_ID
        (workspace.directory / f"{name}.{file_format}").write_bytes(b"id,note\n" * (file_format == "csv") + b"\n".join(lines) + b"\n")
        exit_code, output = workspace.run_job(file_format, f"{name}.{file_format}", "Note", name, "--dead-letters")
        row_count = len(read_output(workspace.directory / name / "rows"))
        dead_letter_count = len(read_output(workspace.directory / name / "dead-letters"))
        print(f"{name}: {get_error_line(output)}")
        if exit_code != 0 or row_count + dead_letter_count != ROW_COUNT or dead_letter_count > 1:
            violations.append(f"{name}: exit_code={exit_code}, row_count={row_count}, dead_letter_count={dead_letter_count}")
    return violations, "each malformed row became one dead letter, or was read"


run_scenario(check_dead_letters)
