"""A merge replaces a file whose unsaved writes are lost already.

Kind: broken-promise
"""
import os
import subprocess
import sys
import time

WRITER = "import os, sys; os.write(os.open(sys.argv[1], os.O_WRONLY), b'new'); print(flush=True); sys.stdin.read()"


def run(rig):
    rig.start(latency="1-3")
    parent = rig.mount("parent")
    (parent / "file").write_text("old")
    writer = subprocess.Popen([sys.executable, "-c", WRITER, parent / "file"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    writer.stdout.readline()
    time.sleep(2)
    if os.environ.get("CONTROL"):
        writer.stdin.close(), writer.wait()
    rig.tarn("fork", rig.url, "s3://b/fork", check=True)
    writer.stdin.close(), writer.wait()
    (parent / "file").write_text("saved"), (parent / "added").write_text("saved")
    fork = rig.mount("fork", url="s3://b/fork")
    done = rig.tarn("merge", rig.url, fork, "--theirs")
    found = {path.name: path.read_text() for path in fork.iterdir()}
    rig.expect(found == {"file": "saved", "added": "saved"}, f"the merge exited with {done.returncode}, and left {found}: {done.stderr[:60]}")
