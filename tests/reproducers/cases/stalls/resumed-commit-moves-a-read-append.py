"""An append that a read has shown does not move when a mount that stalled in the middle of a close is back.

That commit put the record behind its own earlier write, rightly, since nobody had read it yet. During the stall another mount reads the record where it was.
"""
import os
import threading

STALLS = True


def run(rig):
    rig.start(latency="5")
    may_store, is_storing = threading.Event(), threading.Event()
    may_store.set()
    held = rig.proxy(lambda method, path, headers, forward: forward() if may_store.is_set() or "/log/" not in path else is_storing.set())
    b, a = rig.mount("b"), rig.mount("a", env=held)
    (b / "log").write_bytes(b"")
    writer = os.open(a / "log", os.O_WRONLY)
    os.write(writer, b"a line that is written in place\n")
    with open(b / "log", "ab") as log:
        log.write(b"a record\n")
    may_store.clear()
    outcome = []
    closing = threading.Thread(target=lambda: outcome.append(os.close(writer)))
    closing.start()
    is_storing.wait()
    if STALLS:
        rig.pause("a")
    shown = (b / "log").read_bytes()
    may_store.set()
    rig.resume("a")
    closing.join()
    final = (b / "log").read_bytes()
    rig.expect(not outcome or final.startswith(shown), f"a read showed {shown}, and the log then became {final}")
