"""Making and removing names in a directory neither stalls nor fails when another mount moves it, while a rename there waits for its lock."""
import os
import threading
import time


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "0/work/inner").mkdir(parents=True)
    os.chdir(a / "0/work")
    open("file", "w").close()
    waits, is_over = [0], threading.Event()

    def repeat(*calls):
        try:
            while not is_over.is_set():
                for call, *paths in calls:
                    began = time.monotonic()
                    call(*paths)
                    waits.append(time.monotonic() - began)
        except OSError as error:
            rig.expect(False, f"a call failed: {error.strerror}")

    loops = [[(os.rename, "file", "inner/file"), (os.rename, "inner/file", "file")]]
    loops += [[(os.mkdir, name), (os.rmdir, name)] for name in "xyz"]
    threads = [threading.Thread(target=repeat, args=calls) for calls in loops]
    for thread in threads:
        thread.start()
    for number in range(10):
        time.sleep(0.6)
        (b / f"{number + 1}").mkdir()
        (b / f"{number}/work").rename(b / f"{number + 1}/work")
    is_over.set()
    for thread in threads:
        thread.join()
    rig.expect(max(waits) < 3, f"a call took {max(waits):.1f} s")
