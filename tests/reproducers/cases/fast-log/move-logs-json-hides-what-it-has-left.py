"""`tarn move-log --json` says so if the old log, which no purge reaches, may still hold files' bytes."""
import json
import os

import fast_logs


def shape(done):
    return {key: value for key, value in json.loads(done.stdout).items() if key not in ("url", "old_log")}, done.stderr


def run(rig):
    log, secret = fast_logs.start(rig, latency="2"), os.urandom(4096)
    rig.tarn("create", "s3://b/clean", "--log", "s3://l/v", check=True)
    clean = rig.tarn("move-log", "s3://b/clean", "--remove", "--json", check=True)

    def fail_deletions(method, _path, _headers, forward):
        return (503, [], b"") if method in ("POST", "DELETE") and not os.environ.get("CONTROL") else forward()

    a = rig.mount("a", env={"TARN_LOG_ENDPOINT_URL": rig.proxy(fail_deletions, log)["AWS_ENDPOINT_URL"]})
    (a / "secret").write_bytes(secret)
    (a / "secret").unlink()
    rig.umount("a").check_returncode()
    rig.control(log, down=True)
    moved = rig.tarn("move-log", rig.url, "--remove", "--json", check=True)
    rig.tarn("history", rig.url, "--purge", "--yes", check=True)
    is_left = any(secret in it.read_bytes() for it in (rig.home / "log").rglob("*.o"))
    rig.expect(not is_left or shape(moved) != shape(clean), f"the old log keeps a purged secret, and move-log said only {moved.stdout}")
