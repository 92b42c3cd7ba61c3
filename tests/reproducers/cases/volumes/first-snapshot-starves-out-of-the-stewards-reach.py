"""The first snapshot of a volume in use succeeds, even if its steward swaps the head sooner than the command can, and the command cannot reach that steward."""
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
    rig.cut("command", store=False)
    done = rig.tarn("snapshot", rig.url, "first", env=rig.proxy(hook), prefix=rig.host("command"))
    reader.kill()
    rig.expect(done.returncode == 0, f"the snapshot failed: {done.stderr.strip()}")
