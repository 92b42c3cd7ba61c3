"""A SIGKILL to the group of a `tarn run` that is still starting leaves nothing behind that holds its output open.

The kills are spread over the time that a start takes.
"""
import os
import select
import signal
import subprocess
import time

KILLS = 150


def run(rig):
    def start():
        return subprocess.Popen([rig.binary, "run", point, "--", "sh", "-c", "echo; exec cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                                stderr=subprocess.DEVNULL, start_new_session=True, bufsize=0)

    rig.start(latency="1")
    point, lengths = rig.mount("a"), []
    for _ in range(5):
        began = time.monotonic()
        with start() as running:
            assert running.stdout.read(1) == b"\n"
            lengths.append(time.monotonic() - began)
            running.stdin.close()
            running.wait()
    for number in range(KILLS):
        with start() as running:
            time.sleep(sorted(lengths)[2] * number / KILLS)
            os.killpg(running.pid, signal.SIGKILL)
            while (has_answered := select.select([running.stdout], [], [], 30)[0]) and running.stdout.read(1):
                pass
            if not rig.expect(has_answered, f"after kill {number}, the run's output was still open 30 s later"):
                return
