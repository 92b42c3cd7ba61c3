"""`tarn restore --replace` replaces a directory that has both names of a file which has lost writes (promise 177)."""
import os

from half_written import snapshot_and_spoil


def run(rig):
    rig.start(latency="2")
    a = rig.mount("a", "--restart")
    file = a / "target/file"
    file.parent.mkdir()
    file.write_text("good")
    os.link(file, a / "target/link")
    snapshot_and_spoil(rig, file)
    done = rig.tarn("restore", file.parent, "--from", "good", "--replace")
    rig.expect(done.returncode == 0 and file.read_text() == "good", done.stderr.strip())
