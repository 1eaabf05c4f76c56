#!/usr/bin/env python3
"""End offsets that lack a partition must be refused: in the live source of a HybridSource, and in a version that raises the other ends.

The control names both partitions.
"""

from file_records import read_results
from harness import KafkaCluster, KeylaneCluster, run_script

RECORD_COUNT = 20


def add_options(parser):
    parser.add_argument("--case", choices=("hybrid", "raised"), default="hybrid")


def run_scenario(options, cleanup, directory):
    kafka = KafkaCluster(cleanup, directory, 1)
    for topic in ("input", "first"):
        kafka.run_tool("create-topic", topic, "1/1")
    kafka.run_tool("open-producer", "writer")
    for partition in range(2):
        kafka.send_records("input", *(f"key-{partition}={index + 1}" for index in range(RECORD_COUNT)), partition=partition)
    keylane = KeylaneCluster(cleanup, directory, "DestinationJob")
    arguments = [f"servers={kafka.servers}", f"directory={directory}", "omits-windows=true"]

    def run_job(end_offsets):
        process, log_file = keylane.start_run(*arguments, f"end-offsets={end_offsets}")
        return process.wait(200), log_file.read_text()

    if options.case == "hybrid":
        (directory / "history.csv").write_text("key,sequence\n")
        arguments.append(f"history={directory / 'history.csv'}")
    else:
        run_job("5,5")
    exit_code, log = run_job(f"{RECORD_COUNT},{RECORD_COUNT}" if options.control else RECORD_COUNT)
    result_count = len(read_results(directory / "output" / "counts"))
    is_right = result_count == 2 * RECORD_COUNT if options.control else exit_code != 0 and "must name all" in log
    return not is_right, f"exit_code={exit_code}, {result_count} of {2 * RECORD_COUNT} results: {log[-400:]}"


if __name__ == "__main__":
    run_script(run_scenario, __doc__, add_options)
