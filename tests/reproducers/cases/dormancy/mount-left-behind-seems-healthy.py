"""A mount that has found that it can never wake must say so, even once it has stopped trying. `tarn watch` must not wait for it."""
import subprocess
import time

from rig import sh
from sleepers import PATIENCE, await_sleep

TIMEOUT = 300
COMMANDS = {
    "destroyed": [["destroy", "--yes"]],
    "replaced": [["destroy", "--yes"], ["create"]],
    "moved": [["move-log", "--to", "s3://logs/moved"]],
    "rolled": [["rollback", "--to", "empty"]],
}


def run(rig):
    def metrics(name):
        return sh(*rig.host(name), "curl", "-s", "--noproxy", "*", "http://127.0.0.1:9400/metrics")

    def is_set(name, gauge):
        return next(line for line in metrics(name).splitlines() if line.startswith(f"tarn_{gauge}")).endswith(" 1")

    def check(name):
        rig.expect(is_set(name, "lapsed") and not is_set(name, "served"), f"{name}: the metrics show no lapse")
        rig.expect("while this mount slept" in rig.tarn("status", mounts[name]).stderr, f"{name}: the status does not say why")

    rig.start(latency="5")
    mounts = {}
    for name in COMMANDS:
        rig.tarn("create", f"s3://b/{name}", check=True)
        if name == "rolled":
            rig.tarn("snapshot", "s3://b/rolled", "empty", check=True)
        mounts[name] = rig.mount(name, "--metrics-listen", "127.0.0.1:9400", url=f"s3://b/{name}")
    await_sleep(rig, *mounts.values())
    for name, commands in COMMANDS.items():
        for verb, *flags in commands:
            rig.tarn(verb, f"s3://b/{name}", *flags, check=True)
        try:
            rig.expect("while this mount slept" in rig.tarn("watch", mounts[name], timeout=10).stderr, f"{name}: a watch does not say why")
        except subprocess.TimeoutExpired:
            rig.expect(False, f"{name}: a watch hangs")
        check(name)
    deadline = time.monotonic() + PATIENCE
    for name in mounts:
        while not is_set(name, "dormant") and time.monotonic() < deadline:
            time.sleep(2)
        rig.expect(is_set(name, "dormant"), f"{name}: the mount never stops trying")
        check(name)
