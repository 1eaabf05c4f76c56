#!/usr/bin/env python3
"""Reads Parquet files that pandas, pyarrow and DuckDB wrote (FS3). inputs/generate_inputs.py shows how.

A case passes if its values are right or, where it has a cause_pattern, if the refusal matches that. --case=NAME runs one case.
--control reads the same values from files without the trigger.
"""

import re
import sys
from collections import namedtuple

from harness import INPUT_DIRECTORY, IS_CONTROL, get_error_line, read_output, run_scenario

Case = namedtuple("Case", "input_name control_name row_class column expected_values cause_pattern")
CASES = {
    "missing-integer": Case("pandas_missing_integer.parquet", "pandas_nullable_integer.parquet", "Quantity", "quantity", [5, None, 7], None),
    "partition-column": Case(
        "partitioned", "partitioned_with_columns", "Regional", "region", ["eu", "eu", "us"], "(?i)hive|directory name|partition (column|director)"
    ),
    "local-time": Case(
        "pandas_local_time.parquet",
        "pandas_utc_time.parquet",
        "Visit",
        "time",
        [f"2024-03-01T10:0{minute}:00Z" for minute in (1, 2, 3)],
        "(?i)zone|offset from|UTC|LocalDateTime",
    ),
    "nested-timestamp": Case(
        "nested_timestamp.parquet", "nested_long.parquet", "NestedTime", "session", [{"start": 1709287200000 + 60_000 * minute} for minute in (1, 2, 3)], None
    ),
    "float16": Case("float16.parquet", "float32.parquet", "Score", "score", [0.5, 1.25, -2.0], "(?i)float16|half"),
    "brotli": Case("brotli.parquet", "zstd.parquet", "Quantity", "quantity", [5, None, 7], "(?i)brotli.*(support|depend|add )|(support|depend).*brotli"),
}


def check_files(workspace):
    workspace.compile_job("TableJob", uses_parquet=True)
    violations = []
    for name in [argument[7:] for argument in sys.argv if argument.startswith("--case=")] or CASES:
        case = CASES[name]
        input_path = INPUT_DIRECTORY / (case.control_name if IS_CONTROL else case.input_name)
        exit_code, output = workspace.run_job("parquet", input_path, case.row_class, name)
        values = [row[case.column] for row in read_output(workspace.directory / name / "rows")]
        message = re.sub(r"\S*\.parquet(?=[ ,:])", "FILE", get_error_line(output))
        print(f"{name}: exit_code={exit_code} {values if exit_code == 0 else message}")
        if exit_code == 0 and values != case.expected_values:
            violations.append(f"{name} was misread as {values}")
        elif exit_code != 0 and (IS_CONTROL or case.cause_pattern is None or not re.search(case.cause_pattern, message)):
            violations.append(f"{name} was refused")
    return violations, "each file was read, or refused with its cause"


run_scenario(check_files)
