"""`getcwd` works in a directory that another mount moves in quick succession, even if each name that it leaves is taken again at once."""
import os
import time
from concurrent.futures import ThreadPoolExecutor


def run(rig):
    rig.start(latency="0")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "0/work").mkdir(parents=True)
    os.chdir(a / "0/work")

    def move(numbers):
        for number in numbers:
            os.rename(b / f"{number}/work", b / f"{number + 1}/work")
            (b / f"{number}/work").mkdir()

    for number in range(600):
        (b / str(number + 1)).mkdir()
    end = time.monotonic() + 10
    with ThreadPoolExecutor() as pool:
        for first in range(0, 600, 10):
            moves = pool.submit(move, range(first, first + 10))
            while not moves.done() and not rig.findings:
                os.stat(".")
                try:
                    os.getcwd()
                except OSError as error:
                    rig.expect(False, f"getcwd failed: {error.strerror}")
            moves.result()
            if rig.findings or time.monotonic() > end:
                break
