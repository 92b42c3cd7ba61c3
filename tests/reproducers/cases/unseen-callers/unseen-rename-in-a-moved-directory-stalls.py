"""Under a daemon in a container, on an overloaded machine, renames in a directory fail with ESTALE, or stall for a second or two, when another mount keeps moving that directory.

The daemon has such renames start again, which the kernel does only once. See journal/bugs/unseen-rename-in-a-moved-directory-stalls.md.
"""
import os
import threading
import time


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a", prefix=rig.container())
    (a / "0/work/inner").mkdir(parents=True)
    os.chdir(a / "0/work")
    end, waits = time.monotonic() + 4, [0]

    def keep_renaming(name):
        open(name, "w").close()
        old, new = name, f"inner/{name}"
        try:
            while time.monotonic() < end:
                began = time.monotonic()
                os.rename(old, new)
                waits.append(time.monotonic() - began)
                old, new = new, old
        except OSError as error:
            rig.expect(False, f"a rename failed: {error.strerror}")

    threads = [threading.Thread(target=keep_renaming, args=[name]) for name in "uvwxyz"]
    for thread in threads:
        thread.start()
    for number in range(12):
        time.sleep(0.3)
        (b / f"{number + 1}").mkdir()
        (b / f"{number}/work").rename(b / f"{number + 1}/work")
    for thread in threads:
        thread.join()
    rig.expect(max(waits) < 1, f"a rename took {max(waits):.1f} s")
