"""The first snapshot of a volume in use succeeds, even if its steward swaps the head sooner than the command can read and replace it.

So it is on a slow store, where one swap follows another at once. Here only the command's swaps are held up, which is quicker to show.
"""
import subprocess
import time


def run(rig):
    def hook(method, path, headers, forward):
        if method == "PUT" and path == "/b/v/head":
            head = stored_head()
            while stored_head() == head:
                time.sleep(0.05)
        return forward()

    def stored_head():
        return (rig.home / "store/b.d/v.d/head.o").read_bytes()

    rig.start(latency="5")
    a = rig.mount("a")
    (a / "file").write_text("saved")
    reader = subprocess.Popen(["sh", "-c", f"while sleep 0.1; do ls {a}; done"], stdout=subprocess.DEVNULL)
    done = rig.tarn("snapshot", rig.url, "first", env=rig.proxy(hook))
    reader.kill()
    if rig.expect(done.returncode == 0, f"the snapshot failed: {done.stderr.strip()}"):
        (a / "file").unlink()
        rig.tarn("gc", rig.url, check=True, prefix=rig.host("a"))
        rig.expect((rig.mount("first", url=f"{rig.url}@first") / "file").read_text() == "saved", "the snapshot is wrong")
