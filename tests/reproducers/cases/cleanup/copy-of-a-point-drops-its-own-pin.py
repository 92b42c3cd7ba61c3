"""A point expires while `tarn copy URL@TIME` reads it. The copy must keep its pin past a renewal, and succeed."""
import json
import os
import subprocess
import threading
import time


def run(rig):
    tree, go, sending = rig.home / "tree", threading.Event(), threading.Event()
    tree.mkdir()
    (tree / "file").write_bytes(content := os.urandom(3_000_000))
    rig.start("--from", tree, "--keep", "10s", latency="2")
    point = json.loads(rig.tarn("history", rig.url, "--json", check=True).stdout)["points"][-1]["time"]
    rig.tarn("snapshot", rig.url, "then", check=True) if os.environ.get("CONTROL") else None
    (rig.mount("a") / "file").unlink()
    rig.umount("a").check_returncode()

    def hook(method, path, headers, forward):
        if method == "GET" and "/v/repack/" in path:  # This stands for a volume that takes half a minute to copy.
            sending.set()
            go.wait()
        return forward()

    source = f"{rig.url}@{'then' if os.environ.get('CONTROL') else point}"
    copy = subprocess.Popen([rig.binary, "copy", source, "s3://b/copy"], env=rig.env | rig.proxy(hook), stderr=subprocess.PIPE, text=True)
    assert sending.wait(20)
    began = time.monotonic()
    if os.environ.get("CONTROL"):
        rig.tarn("snapshot", rig.url, "then", "--delete", check=True)
    for at in 12, 23:
        time.sleep(max(0, began + at - time.monotonic()))
        rig.tarn("gc", rig.url, check=True)
    go.set()
    said = copy.communicate(timeout=100)[1].strip()
    if rig.expect(copy.returncode == 0, f"the copy of a pinned point exits with {copy.returncode}: {said}"):
        rig.expect((rig.mount("b", url="s3://b/copy") / "file").read_bytes() == content, "the copy has other bytes")
