"""A mount that stalls for a few seconds with an unsaved move of a directory carries on, also if the steward changes meanwhile.

No other mount writes anything. In the control, the steward stays.
"""
import os
import signal
import time


def stall(rig, stalled, other, name, meanwhile):
    """Whether the mount that is stalled, with an unsaved move of a directory, carries on."""
    os.rename(stalled / name, stalled / f"{name}.moved")
    rig.pause("stalled"), time.sleep(0.1)
    try:
        # This needs the stalled mount's lease, so that mount has been suspended by the time that it returns.
        assert not (other / f"{name}.moved").exists(), "the move was stored before the pause"
        meanwhile()
        time.sleep(2)
    finally:
        rig.resume("stalled")
    try:
        (stalled / f"{name}.moved/file").write_text("work")
        return (other / f"{name}.moved/file").read_text() == "work"
    except OSError:
        return False


def run(rig):
    rig.start(latency="5")
    _, stalled, other, _ = (rig.mount(name) for name in ("steward", "stalled", "other", "spare"))
    for name in "control", "main":
        (stalled / name).mkdir()
    (stalled / "synced").write_text("")
    assert stall(rig, stalled, other, "control", lambda: None), "the control lapsed"
    carried_on = stall(rig, stalled, other, "main", lambda: os.kill(rig.pids["steward"], signal.SIGTERM))
    rig.expect(carried_on, "a stall of 4 s lapsed a mount, and undid its move, though no other mount wrote anything")
