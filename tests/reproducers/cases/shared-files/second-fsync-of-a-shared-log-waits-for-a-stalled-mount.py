"""Threads that each append to a shared log and sync it go on while another appender's mount stalls."""
import os
import threading
import time

CONTROL = os.environ.get("CONTROL") == "1"


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    ours, theirs = (os.open(it / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND) for it in (b, a))
    os.write(theirs, b"theirs\n")
    time.sleep(0.2)
    rig.pause("a")
    waits, errors, end = [], [], time.monotonic() + int(os.environ.get("STALL", "15"))

    def append():
        while (began := time.monotonic()) < end:
            try:
                os.write(ours, b"ours\n"), os.fsync(ours)
            except OSError as error:
                errors.append(error.strerror)
            waits.append(time.monotonic() - began)

    threads = [threading.Thread(target=append) for _ in range(1 if CONTROL else 3)]
    for thread in threads:
        thread.start()
    time.sleep(end - time.monotonic())
    rig.resume("a")
    for thread in threads:
        thread.join()
    rig.expect(max(waits) < 8 and not errors, f"{len(waits)} records were logged, one took {max(waits):.1f} s, and the errors were {errors}")
