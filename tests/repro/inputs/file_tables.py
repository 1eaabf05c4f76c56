"""Rewrites the input of FileJob as CSV files, Parquet files or a Delta Lake table."""

import csv
import gzip
import json
import os

from harness import JDK_PREFIX, SOURCE_DIRECTORY, run_command


def find_parquet_jars(directory):
    """The project must have been built."""
    class_path_file = directory / "parquet.class-path"
    run_command(["mvn", "-q", "-pl", "libraries/keylane-parquet", "-am", "dependency:build-classpath", f"-Dmdep.outputFile={class_path_file}"], 300)
    jars = [jar for jar in class_path_file.read_text().split(os.pathsep) if "keylane" not in os.path.basename(jar) and "junit" not in jar]
    return [*jars, *map(str, (SOURCE_DIRECTORY.parents[2] / "libraries/keylane-parquet/target").glob("keylane-parquet-*[0-9].jar"))]


def convert_input(directory, table_format, library_jars):
    for path in list(directory.glob("*.jsonl")):
        content = path.read_bytes()
        events = [json.loads(line) for line in (gzip.decompress(content) if content.startswith(b"\x1f\x8b") else content).splitlines()]
        with path.with_suffix(".csv").open("w", newline="") as file:
            writer = csv.writer(file, quoting=csv.QUOTE_NONNUMERIC)
            writer.writerow(events[0])
            for event in events:
                # Blank lines make row numbers differ from line numbers.
                writer.writerow(event.values())
                file.write("\r\n" if event["index"] % 97 == 0 else "")
        path.unlink()
    if table_format != "csv":
        run_command([f"{JDK_PREFIX}java", "-Xmx256m", "-cp", os.pathsep.join(library_jars), str(SOURCE_DIRECTORY / "ParquetConverter.java"),
                     *map(str, directory.glob("*.csv"))], 300)
    if table_format == "delta":
        files = sorted(directory.glob("*.parquet"))
        (directory / "_delta_log").mkdir()
        for version, path in enumerate(files):
            (directory / "_delta_log" / f"{version:020}.json").write_text(json.dumps({"add": {"path": path.name}}) + "\n")
