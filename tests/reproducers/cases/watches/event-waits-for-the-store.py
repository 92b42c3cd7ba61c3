"""A watch hears of another mount's change while the store holds that change's segment back, unless a run has made it."""
import os
import subprocess
import threading

from watching import CREATE, MOVED_TO, Watches


def run(rig):
    rig.start(latency="5")
    may_store = threading.Event()

    def hold(method, path, headers, forward):
        if method == "PUT" and "/log/" in path:
            may_store.wait()
        return forward()

    may_store.set()
    env = rig.proxy(hold)
    a, b, watches = rig.mount("a", env=env), rig.mount("b", env=env), Watches()
    (b / "unsaved").write_text("new")
    assert watches.add(a, CREATE | MOVED_TO) > 0
    # The second outlasts the steward's asking for previews.
    for _ in range(2):
        rig.tarn("catch-up", a, check=True)

    may_store.clear()
    (b / "unsaved").rename(b / "source")
    rig.expect(watches.hears("source", 10), "the rename's event waited for the store")
    rig.expect((a / "source").stat().st_size == 3, "the watcher cannot see what it has heard of")
    may_store.set()
    rig.tarn("catch-up", a, check=True)

    os.mkfifo(rig.home / "go")
    os.mkfifo(rig.home / "made")
    script = f"read word < {rig.home}/go; mkdir {b}/of-a-run; echo > {rig.home}/made"
    with subprocess.Popen([rig.binary, "run", b, "--", "sh", "-c", script], env=rig.env):
        with open(rig.home / "go", "w") as go:
            may_store.clear()
            go.write("go\n")
        (rig.home / "made").read_text()
        rig.expect(not watches.hears("of-a-run", 2), "a run's change was heard of before it was durable")
        may_store.set()
        rig.expect(watches.hears("of-a-run"), "a run's change was never heard of")
