"""`tarn move-log --json` says so if the old log may still hold files' bytes. No purge then succeeds until it has emptied that."""
import json
import os

import fast_logs
from late_puts import BRIEF_SIGNATURES


def shape(done):
    return {key: value for key, value in json.loads(done.stdout).items() if key not in ("url", "old_log")}, done.stderr


def run(rig):
    log, secret = fast_logs.start(rig, latency="2", store_flags=BRIEF_SIGNATURES), os.urandom(4096)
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
    rig.expect(shape(moved) != shape(clean), f"the old log keeps a secret, and move-log said only {moved.stdout}")
    purge = rig.tarn("history", rig.url, "--purge", "--yes")
    rig.expect(purge.returncode and "old fast log" in purge.stderr, f"beside a log that is down, the purge said {purge.stderr!r}")
    rig.control(log, down=False)
    rig.tarn("history", rig.url, "--purge", "--yes", check=True)
    rig.expect(not any(secret in it.read_bytes() for it in (rig.home / "log").rglob("*.o")), "the old log keeps a purged secret")
