"""A steward that stalls for a few seconds just after moving a directory carries on afterwards, if nobody has written below that directory."""
import os
import threading


def run(rig):
    rig.start(latency="5")
    may_store = threading.Event()
    may_store.set()
    held = rig.proxy(lambda method, path, headers, forward: forward() if may_store.is_set() or "/log/" not in path else None)
    steward, other, _ = rig.mount("steward", env=held), rig.mount("other"), rig.mount("spare")
    (steward / "top/draft").mkdir(parents=True)
    (steward / "top/draft/file").write_text("work")
    may_store.clear()
    os.rename(steward / "top/draft", steward / "top/final")
    rig.pause("steward")
    assert (other / "top/draft/file").read_text() == "work"
    (other / "top/unrelated").write_text("")
    may_store.set()
    rig.resume("steward")
    try:
        (steward / "afterwards").write_text("")
    except OSError:
        rig.expect(False, "the steward lapsed with no conflict")
    rig.expect((other / "top/final/file").exists(), "the move is lost")
