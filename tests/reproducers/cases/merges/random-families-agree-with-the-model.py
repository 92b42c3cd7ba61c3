"""Merges within random families of forks agree with a model of the manual, amid rollbacks, kills, stalls and saves that race.

To try other seeds, set SEEDS=1000-2000, or SEEDS=1234 for one.

Kind: lost-data
"""
import collections
import os

from families import play

SEEDS = [int(it) for it in os.environ.get("SEEDS", "0-3").split("-")]
TIMEOUT = 120 + 20 * (SEEDS[-1] - SEEDS[0])


def run(rig):
    rig.start(latency="0-1")
    counts = collections.Counter()
    for seed in range(SEEDS[0], SEEDS[-1] + 1):
        play(rig, seed, counts)
        print(seed, dict(counts), flush=True)
