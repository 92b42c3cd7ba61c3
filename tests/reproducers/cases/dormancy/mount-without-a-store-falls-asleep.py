"""A mount that is cut off from the store alone works through its steward, however long it has rested. It sleeps once the store is back."""
import time

from sleepers import await_sleep

TIMEOUT = 300


def run(rig):
    rig.start(latency="5")
    steward, cut, control = (rig.mount(name) for name in ("steward", "cut", "control"))
    rig.cut("cut", peers=False)
    await_sleep(rig, control)
    time.sleep(20)
    try:
        (cut / "file").write_text("text")
        rig.expect((steward / "file").read_text() == "text", "the write was lost")
    except OSError as error:
        rig.expect(False, f"a small write failed: {error.strerror}")
    rig.heal("cut")
    await_sleep(rig, cut, steward)
