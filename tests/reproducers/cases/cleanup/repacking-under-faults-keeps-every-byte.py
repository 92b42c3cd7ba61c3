"""Repacking and `tarn gc --all` take nothing from a fork, a snapshot, a point, a copy, an open file or a reader, and leak nothing.

They meet heirs, a failing store, a quota and small caches. Odd seeds are encrypted. To try others, set `SEEDS=5-20`."""
import os

from repacking import History
from rig import Rig

TIMEOUT = 1200


def run(rig: Rig) -> None:
    rig.start(latency="1-8")
    first, _, last = os.environ.get("SEEDS", "1-2").partition("-")
    for seed in range(int(first), int(last or first) + 1):
        History(rig, seed).run(steps=14)
