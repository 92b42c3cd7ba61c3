"""On a store that takes longer than a read lease over every request, a steward that is unmounted still hands over.

Otherwise the others must recover as from a crash, which takes so long there that they can lapse.
"""
import time


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "file").write_text("saved")
    rig.control(latency_ms="1800")
    # Two slow swaps lengthen the read leases, from the third on.
    end = time.monotonic() + 7
    while time.monotonic() < end:
        (b / "file").stat()
        time.sleep(0.1)
    done = rig.umount("a")
    rig.expect(done.returncode == 0, f"the unmount failed: {done.stderr}")
    rig.expect("for a crash" not in rig.log("a"), "the steward left without a successor")
    rig.control(latency_ms="5")
    rig.expect((b / "file").read_text() == "saved", "the file is wrong")
