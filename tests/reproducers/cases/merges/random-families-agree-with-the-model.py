"""Merges within random families of forks agree with a model of the manual, amid rollbacks, kills, stalls and saves that race.

To try other seeds, up to 100 at a time, set SEEDS=1000-1099, or SEEDS=1234 for one.

Kind: lost-data
"""
import collections
import os

from families import play

SEEDS = [int(it) for it in os.environ.get("SEEDS", "0-3").split("-")]
TIMEOUT = 600


def run(rig):
    rig.start(latency="0-1")
    counts = collections.Counter()
    for seed in range(SEEDS[0], SEEDS[-1] + 1):
        play(rig, seed, counts)
        print(seed, dict(counts), flush=True)
