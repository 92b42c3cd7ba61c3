"""Runs cases side by side, each on a share of the cores that follows from its times in times.txt."""
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

TIMES = Path(__file__).with_name("times.txt")
HEADING = "# Each case's seconds, and its seconds of processor time. `run --record` rewrites the lines of the cases that it runs.\n"


class Times(NamedTuple):
    seconds: float
    processor_seconds: float

    def is_waiting(self):
        """Whether it mostly sleeps, for leases, deadlines and outages."""
        return self.seconds >= 10 and self.processor_seconds < self.seconds / 10

    def cores(self):
        """A case that computes gets twice what it uses on average, so that its races are run and its daemons are not starved."""
        return 0.1 if self.is_waiting() else max(0.5, 2 * self.processor_seconds / max(1, self.seconds))


# A case that has not been recorded starts early, on two cores.
UNKNOWN = Times(60, 60)


def read_times():
    rows = (line.split() for line in TIMES.read_text().splitlines() if not line.startswith("#"))
    return {name: Times(float(seconds), float(used)) for name, seconds, used in rows}


def write_times(times):
    TIMES.write_text(HEADING + "".join(f"{name} {seconds:.0f} {used:.1f}\n" for name, (seconds, used) in sorted(times.items())))


def run_all(play, times, rounds):
    """Returns play(case) for each case in `times`, in each round. The longest start first, so that none is left to the end."""
    cores = free = len(os.sched_getaffinity(0))
    changed, results = threading.Condition(), []

    def play_on(share, case):
        nonlocal free
        try:
            return play(case)
        finally:
            with changed:
                free += share
                changed.notify()

    with ThreadPoolExecutor(10 * cores) as pool:
        for case in sorted(times, key=times.get, reverse=True) * rounds:
            share = min(cores, times[case].cores())
            with changed:
                while round(free - share, 3) < 0:
                    changed.wait()
                free -= share
            results.append(pool.submit(play_on, share, case))
            time.sleep(1 / cores)  # Even a case that sleeps computes as it sets its scene.
    return [result.result() for result in results]
