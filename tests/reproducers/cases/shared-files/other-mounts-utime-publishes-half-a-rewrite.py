"""Setting a file's time, as `touch -d` does, shows every mount the first half of another mount's rewrite.

Cause: a chosen time has the writer commit first, since a later commit would replace that time. It could be handed to the writer instead.
CONTROL=1 sets no time.
"""
import os
import subprocess


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "file").write_bytes(b"old")
    # It is started first, so that it has no copy of the descriptor to close.
    toucher = subprocess.Popen(["sh", "-c", 'read -r _ && touch -c -d 2020-01-01 "$0"', b / "file"], stdin=subprocess.PIPE)
    file = os.open(a / "file", os.O_WRONLY | os.O_TRUNC)
    os.write(file, b"first half")
    if not os.environ.get("CONTROL"):
        toucher.communicate(b"\n")
        assert toucher.returncode == 0
    seen = (b / "file").read_bytes()
    rig.expect(seen == b"old", f"another mount reads {seen}")
