"""One of two mounts stalls for 3 s, while the other is unmounted. `tarn destroy` then deletes the volume, where it should refuse one that is
mounted. The stalled mount's programs wait for 40 s and get `EIO`.

Cause: `destroy` counts only the members whose lanes are open. A suspended one has been sealed, though it may resume for 30 s.
Fix: count every member until the head is abandoned, as `tarn move-log` does.
"""


def run(rig):
    rig.start(latency="2")
    rig.mount("a")
    (rig.mount("b") / "file").write_text("text")
    rig.pause("b")
    assert rig.umount("a").returncode == 0
    destroyed = rig.tarn("destroy", rig.url, "--yes")
    rig.resume("b")
    if rig.expect(destroyed.returncode, "a volume was destroyed while it was mounted"):
        rig.expect((rig.home / "b/file").read_text() == "text", "the file is wrong")
