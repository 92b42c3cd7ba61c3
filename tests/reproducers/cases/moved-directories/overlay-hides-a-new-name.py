"""With Tarn as a lower layer of overlayfs, a name that was once looked for stays missing after another mount has made it.

overlayfs never asks again, so Tarn has no fix: see journal/bugs/overlay-goes-through-a-moved-directory.md.
"""
import time


def run(rig):
    rig.start(latency="5")
    a, merged = rig.mount("a"), rig.overlay(rig.mount("b"))
    assert not (merged / "file").exists()
    (a / "file").write_text("text")
    time.sleep(1)
    rig.expect((merged / "file").exists(), "the overlay does not show a file that another mount has closed")
