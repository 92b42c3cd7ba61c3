"""`getcwd` works while another mount moves the directory without a pause, and removes each parent that it leaves at once."""
import os
import time
from concurrent.futures import ThreadPoolExecutor


def run(rig):
    rig.start(latency="0")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "0/work").mkdir(parents=True)
    os.chdir(a / "0/work")

    def move():
        number, end = 0, time.monotonic() + 8
        while time.monotonic() < end and not rig.findings:
            (b / str(number + 1)).mkdir()
            os.rename(b / f"{number}/work", b / f"{number + 1}/work")
            (b / str(number)).rmdir()
            number += 1

    with ThreadPoolExecutor() as pool:
        moves = pool.submit(move)
        while not moves.done():
            try:
                os.stat(".")
                os.getcwd()
            except OSError as error:
                rig.expect(False, f"a stat or getcwd failed: {error.strerror}")
                break
        moves.result()
