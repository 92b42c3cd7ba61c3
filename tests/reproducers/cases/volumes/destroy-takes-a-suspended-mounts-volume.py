"""One of two mounts stalls for 3 s, while the other is unmounted. `tarn destroy` must refuse the volume, since the stalled mount may resume."""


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
