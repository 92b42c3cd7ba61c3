"""`tarn rollback` is killed before it has changed the head. The next purge succeeds, and removes what that had stored (promise 85)."""
import os
import subprocess

from late_puts import BRIEF_SIGNATURES


def run(rig):
    rig.start(latency="2", store_flags=BRIEF_SIGNATURES)
    rig.tarn("snapshot", rig.url, "empty", check=True)
    (rig.mount("a") / "file").write_text("file")
    rig.umount("a").check_returncode()

    def kill_at_swap(method, path, _headers, forward):
        if method == "PUT" and path.endswith("/v/head") and not os.environ.get("CONTROL"):
            return rollback.kill()
        return forward()

    rollback = subprocess.Popen([rig.binary, "rollback", rig.url, "--to", "empty"], env=rig.env | rig.proxy(kill_at_swap))
    rollback.wait()
    rig.tarn("snapshot", rig.url, "empty", "--delete", check=True)
    purge = rig.tarn("history", rig.url, "--purge", "--yes")
    if not rig.expect(purge.returncode == 0, f"the purge fails: {purge.stderr.splitlines()[:1]}"):
        rig.tarn("history", rig.url, "--purge", "--yes", check=True)
