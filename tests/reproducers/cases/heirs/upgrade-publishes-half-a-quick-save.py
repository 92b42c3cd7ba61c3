"""`tarn upgrade` shows other mounts no half of a save that has taken under a second, whether it empties its file first or cuts it last."""
import itertools
import os
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig import Rig

SAVERS = 3
SAVE_SECONDS = 0.6


def keep_saving(rig: Rig, here: Path, there: Path, flags: int, begun: threading.Event, stop: threading.Event) -> None:
    old = there.read_bytes()
    for number in itertools.count():
        new, began = b"%08d" % number, time.monotonic()
        file = os.open(here, os.O_WRONLY | flags)
        os.write(file, new + b" and what is cut off")
        begun.set()
        time.sleep(SAVE_SECONDS)
        found = there.read_bytes()
        rig.expect(found == old or time.monotonic() - began >= 1, f"{here.name}: another mount found {found!r}")
        os.ftruncate(file, len(new))
        os.close(file)
        old = there.read_bytes()
        rig.expect(old == new, f"{here.name}: the save left {old!r}")
        if stop.is_set():
            return


def run(rig: Rig) -> None:
    rig.start(latency="2")
    there, here = rig.mount("there"), rig.mount("here")
    for manner, flags in (("cut-last", 0), ("emptied-first", os.O_TRUNC)):
        # It starts first, since closing its copies of the savers' descriptors would commit their files.
        command = [*rig.host("here"), "sh", "-c", 'read _; exec "$0" upgrade "$1"', rig.binary, str(here)]
        upgrade = subprocess.Popen(command, stdin=subprocess.PIPE, env=rig.env)
        stop, savers = threading.Event(), []
        with ThreadPoolExecutor(SAVERS) as pool:
            try:
                # They overlap, so that the daemon never finds a moment between saves.
                for name in (f"{manner}-{number}" for number in range(SAVERS)):
                    (here / name).write_bytes(b"o" * 40)
                    begun = threading.Event()
                    savers.append(pool.submit(keep_saving, rig, here / name, there / name, flags, begun, stop))
                    assert begun.wait(60)
                    time.sleep(SAVE_SECONDS / SAVERS)
                upgrade.communicate(b"\n", timeout=120)
                assert upgrade.returncode == 0
            finally:
                stop.set()
        for saver in savers:
            saver.result()
