"""While another mount moves a directory without a pause, `..` in it is never an older parent than it had when the call began.

Once the moves have ended, `getcwd` is right.
"""
import os
import time
from concurrent.futures import ThreadPoolExecutor


def run(rig):
    rig.start(latency="0")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "0/moved").mkdir(parents=True)
    os.chdir(a / "0/moved")
    numbers, moves, end = {(a / "0").stat().st_ino: 0}, 0, time.monotonic() + 5

    def look_up():
        while time.monotonic() < end:
            least = moves
            try:
                found = numbers[os.stat("..").st_ino]
                rig.expect(found >= least, "`..` was a parent that the directory had left")
            except OSError as error:
                rig.expect(False, f"a stat of `..` failed: {error.strerror}")

    with ThreadPoolExecutor() as pool:
        lookers = [pool.submit(look_up) for _ in range(3)]
        while not all(looker.done() for looker in lookers) and time.monotonic() < end + 20:
            parent = b / str(moves + 1)
            parent.mkdir()
            numbers[parent.stat().st_ino] = moves + 1
            os.rename(b / f"{moves}/moved", parent / "moved")
            moves += 1
    for looker in lookers:
        looker.result()
    os.stat(".")
    rig.expect(os.getcwd() == str(a / f"{moves}/moved"), f"getcwd gave {os.getcwd()} after {moves} moves")
