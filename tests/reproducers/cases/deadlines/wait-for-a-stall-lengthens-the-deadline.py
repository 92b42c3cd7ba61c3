"""An fsync that has waited for a stalled mount, and then meets an outage, fails after 40 s in all."""
import os
import threading
import time

TIMEOUT = 120


def run(rig):
    outage = threading.Event()

    def lose_replies(_method, _path, _headers, forward):
        reply = None if outage.is_set() else forward()
        return None if outage.is_set() else reply

    rig.start(latency="400")
    _, writer, reader = (rig.mount(name, env=rig.proxy(lose_replies)) for name in ("steward", "writer", "reader"))
    for name in "file", "other":
        (writer / name).write_text("old")
    time.sleep(3)
    file = os.open(writer / "file", os.O_WRONLY | os.O_APPEND)
    os.write(file, b"new")
    for name in "file", "other":
        (reader / name).read_bytes()
    rig.pause("reader")

    def begin_outage():
        (writer / "other").chmod(0o600)  # which returns once the reader has been suspended
        outage.set()

    threading.Thread(target=begin_outage).start()
    began = time.monotonic()
    try:
        os.fsync(file)
    except OSError:
        waited = time.monotonic() - began
        rig.expect(waited < 41, f"an fsync failed after {waited:.1f} s")
    else:
        raise AssertionError(f"the fsync succeeded after {time.monotonic() - began:.1f} s")
    finally:
        outage.clear()
        rig.resume("reader")
