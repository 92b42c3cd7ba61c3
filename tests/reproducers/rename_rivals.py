"""Two mounts that race to make one rename with `RENAME_NOREPLACE`. CONTROL=1 puts both callers on one mount."""
import ctypes
import errno
import os
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig import Rig

AT_FDCWD, NOREPLACE, ROUNDS = -100, 1, 600
libc = ctypes.CDLL(None, use_errno=True)


def race(rig: Rig, make: Callable[[Path], None], source: str, target: str, *, looks_first: bool = False) -> None:
    """Expects one winner in each round, and ENOENT for the loser. The round's number ends both paths."""
    rig.start(latency="1")
    a, b = rig.mount("a"), rig.mount("b")
    together = threading.Barrier(2)

    def claim(mount: Path, number: int) -> int:
        if looks_first:
            (mount / f"{source}{number}").stat()
        together.wait()
        failed = libc.renameat2(AT_FDCWD, bytes(mount / f"{source}{number}"), AT_FDCWD, bytes(mount / f"{target}{number}"), NOREPLACE)
        return ctypes.get_errno() if failed else 0

    for path in source, target:
        (a / path).parent.mkdir(exist_ok=True)
    wrong = 0
    with ThreadPoolExecutor(2) as pool:
        for number in range(ROUNDS):
            make(a / f"{source}{number}")
            outcomes = sorted(pool.map(claim, (a, a if os.environ.get("CONTROL") else b), [number] * 2))
            rig.expect(outcomes.count(0) == 1, f"the outcomes of one race were {outcomes}")
            wrong += errno.ENOENT not in outcomes
    rig.expect(not wrong, f"{wrong} of {ROUNDS} losers did not get ENOENT, though their source had gone")
