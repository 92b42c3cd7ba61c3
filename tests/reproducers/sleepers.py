"""Waiting for mounts to fall asleep."""
import json
import time

PATIENCE = 100


def status(rig, mount):
    return json.loads(rig.tarn("status", mount, "--json", check=True).stdout)


def is_dormant(rig, mount):
    return status(rig, mount)["this_mount"].get("is_dormant", False)


def await_sleep(rig, *mounts):
    """Keeps asking for their status, which must not keep them awake."""
    deadline = time.monotonic() + PATIENCE
    while (awake := [mount.name for mount in mounts if not is_dormant(rig, mount)]) and time.monotonic() < deadline:
        time.sleep(2)
    rig.expect(not awake, f"still awake after {PATIENCE} s: {awake}")
