#!/usr/bin/env python3
"""Checks a model of the lanes' protocol (journal/lanes.md) with random interleavings and faults, and shows that each simplification of it fails.

Each seed draws a plain or a chained job, and 2 or 3 lanes of two shards on different replica sets. Messages are delayed, reordered, repeated and lost.
Replaced writers and the seals of former leaders keep running. Storage nodes lose unsynced segments at a restart, and one node may lose synced ones.
Effects contain a random value, so a repeated epoch differs from its first execution.

Not modelled: changes of the layout, replays, learners before a joint move, caches, segment parts, idle partitions, memory limits, and the destination.
"""

import argparse
import sys
from collections import Counter
from functools import partial
from multiprocessing import Pool

from cluster import run_seed
from scripts import SCRIPTS, run_script

MUTATIONS = {
    "resume_at_recorded_epoch": "a lane resumes at the last epoch that the leader has recorded",
    "seal_one_replica": "one answer per shard decides the last epoch",
    "seal_without_fence": "a seal reads the tips, and only the next attempt's first segment fences",
    "seal_reports_synced_tip": "a seal omits segments that wait for their fsync",
    "seal_only_first_shard": "the shard with the commit record decides the last epoch",
    "seal_start_attempt": "a seal ignores the attempt numbers that a lane has adopted from other lanes' moves",
    "seal_adopts_job_wide": "a seal adopts a job-wide epoch that Raft has not committed",
    "seal_stops_at_committed_job_wide": "a seal also stops at a listed job-wide epoch that Raft has committed since",
    "record_while_sealed": "the leader records reports of a lane while it seals it",
    "commit_with_first_shard": "an epoch commits when the shard with the commit record has a quorum",
    "commit_job_wide_by_quorum": "a lane commits a job-wide epoch by itself",
    "job_wide_across_attempts": "a job-wide epoch commits although a lane has moved since it was closed",
    "no_tail_copy": "a seal adopts an epoch that only one replica has",
    "late_tail_copy": "a delayed tail request replaces segments of the next attempt, because its fence is the same",
    "tail_copy_commits": "a replica takes a tail request for a commit notice",
    "tip_of_any_attempt": "a seal counts segments of an aborted attempt",
    "announce_before_backup": "an entry that the coordinators can still lose takes effect",
    "adopt_attempt_when_sealed": "a sealed or replaced lane adopts the job's next attempt number",
    "adopt_attempt_with_open_epochs": "a lane adopts that number before its staged epochs have committed",
    "trust_restarted_replica": "a replica stays verified through a restart",
    "trust_damaged_replica": "a replica stays verified when it loses segments within a process",
    "token_in_earlier_epoch": "a writer adds a new verification token to an epoch that it had staged before",
    "fence_from_stale_leader": "a restarted replica takes its fence from any directive",
    "finish_shard_move_unrecorded": "a shard move ends before an epoch with both quorums is recorded",
    "serve_uncommitted_sections": "a replica serves sections as soon as it has them",
    "serve_missing_section_as_empty": "a replica that has copied a snapshot answers that its sections are empty",
    "release_at_admitted_cursor": "sections are deleted once they are admitted, before that epoch is recorded",
    "release_beyond_recorded_epoch": "an outbox after the recorded epoch is deleted once all lanes have applied its sections",
    "watermark_on_arrival": "a section's watermark counts before its records are admitted",
    "merge_only_last_depth": "only the last operator of a chain sorts its records",
    "timer_output_at_own_epoch": "a timer's output in a chain has its lane's epoch as its tick, instead of the frontier",
    "cut_reads_input": "the last epochs of a cut read input",
    "cut_admits_later_epoch": "a cut admits the epochs that a sender has closed after it",
    "cut_without_wait": "a lane closes a cut without waiting for the senders",
    "join_passed_cut": "a lane joins a cut whose last input it has already passed",
}

# The first counterexamples that a short search would miss. A change to the model may need a new search.
LATE_SEEDS = {
    "no_tail_copy": 461,
    "late_tail_copy": 699,
    "trust_restarted_replica": 874,
    "record_while_sealed": 1659,
    "finish_shard_move_unrecorded": 2024,
    "release_beyond_recorded_epoch": 12287,
    "cut_admits_later_epoch": 288,
}


def check_protocol(pool, seeds):
    counts = Counter()
    for name in SCRIPTS:
        if violation := run_script(name, None):
            print(f"The script of {name}: {violation}")
            return False
    for seed, (seed_counts, violation) in zip(seeds, pool.imap(run_seed, seeds, 16)):
        if violation:
            print(f"seed={seed}: {violation}")
            return False
        counts.update(seed_counts)
    print(f"No violation in seeds {seeds[0]} to {seeds[-1]}: {dict(sorted(counts.items()))}")
    return True


def find_counterexample(seeds, mutation):
    if mutation in SCRIPTS and (violation := run_script(mutation, mutation)):
        return True, f"{mutation}: scripted: {violation}"
    for seed in (LATE_SEEDS.get(mutation, seeds[0]), *seeds):
        violation = run_seed(seed, mutation)[1]
        if violation:
            return True, f"{mutation}: seed={seed}: {violation}"
    return False, f"{mutation}: NO COUNTEREXAMPLE in seeds {seeds[0]} to {seeds[-1]}, although {MUTATIONS[mutation]}"


def check_mutations(pool, seeds, mutations):
    is_passed = True
    for is_found, message in pool.imap_unordered(partial(find_counterexample, seeds), mutations):
        print(message, flush=True)
        is_passed &= is_found
    return is_passed


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seed-count", type=int, default=1000)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--processes", type=int)
    parser.add_argument("--mutations", nargs="*", choices=MUTATIONS, metavar="NAME", help="search a counterexample for these, or for all")
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seed_count)
    with Pool(arguments.processes) as pool:
        is_passed = check_protocol(pool, seeds) if arguments.mutations is None else check_mutations(pool, seeds, arguments.mutations or list(MUTATIONS))
    return 0 if is_passed else 1


if __name__ == "__main__":
    sys.exit(main())
