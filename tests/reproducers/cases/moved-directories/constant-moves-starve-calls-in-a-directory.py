"""Calls in a directory neither stall nor fail while another mount moves it from parent to parent without a pause."""
import os
import threading
import time


def run(rig):
    rig.start(latency="0")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "0/moved").mkdir(parents=True)
    here, end = os.open(a / "0/moved", os.O_RDONLY), time.monotonic() + 10

    def move():
        number = 0
        while time.monotonic() < end and not rig.findings:
            number += 1
            (b / str(number)).mkdir()
            os.rename(b / f"{number - 1}/moved", b / f"{number}/moved")

    mover = threading.Thread(target=move)
    mover.start()
    while time.monotonic() < end and not rig.findings:
        began = time.monotonic()
        try:
            os.close(os.open("new", os.O_CREAT, dir_fd=here))
            os.unlink("new", dir_fd=here)
        except OSError as error:
            rig.expect(False, f"a create or unlink failed: {error.strerror}")
        rig.expect(time.monotonic() - began < 2, f"a create and an unlink took {time.monotonic() - began:.1f} s")
    mover.join()
