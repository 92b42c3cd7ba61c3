"""A daemon with `--restart` is killed while programs take locks by `mkdir` and `O_EXCL`. No call that fails leaves its name. CONTROL=1 upgrades instead."""
import os
import threading
import time

CONTROL = os.environ.get("CONTROL") == "1"


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a", "--restart")
    done, failed = threading.Event(), []

    def lock(take):
        while not done.is_set():
            name = f"{take.__name__}-{time.monotonic_ns()}"
            try:
                take(a / name)
            except OSError:
                failed.append(name)
            time.sleep(0.003)

    def create(path):
        file = os.open(path, os.O_CREAT | os.O_EXCL)
        os.closerange(file, file + 1)  # It raises no error.

    threads = [threading.Thread(target=lock, args=[take]) for take in (os.mkdir, create) * 8]
    for thread in threads:
        thread.start()
    for _ in range(8):
        time.sleep(1.5)
        if CONTROL:
            rig.tarn("upgrade", a, check=True)
        else:
            rig.restart("a")
    done.set()
    for thread in threads:
        thread.join()
    time.sleep(3)
    left = [name.partition("-")[0] for name in failed if (b / name).exists()]
    rig.expect(not left, f"of {len(failed)} calls that failed, these left their names: {left}")
