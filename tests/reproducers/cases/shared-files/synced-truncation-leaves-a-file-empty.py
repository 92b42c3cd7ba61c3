"""On a volume that is over its quota, a program that truncates a file, syncs it, and writes no more than it held, succeeds."""
import os


def run(rig):
    rig.start("--quota", "10MB", latency="5")
    a = rig.mount("a")
    (a / "filler").write_bytes(bytes(2_000_000))
    (a / "file").write_text("old text")
    rig.tarn("quota", rig.url, "1999000", check=True)
    try:
        with open(a / "file", "r+b", buffering=0) as file:
            file.truncate(0)
            os.fsync(file.fileno())
            file.write(b"new text")
    except OSError as error:
        rig.expect(False, f"a rewrite of the same size failed ({error.strerror}), and left {(a / 'file').read_text()!r}")
