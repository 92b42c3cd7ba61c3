"""`tarn rollback` is killed before it has changed the head. The next purge fails, with "removed bytes may still be stored"
and a hint about detaching and damaged files, of which there are none. So a cleanup has left a leak (promise 85). A second purge succeeds.

Cause: a rollback names its objects after the head's epoch plus one, without committing that. The next steward gets that very epoch, so
`is_beyond_commit` spares them, and `find_residue` reports them.
Possible fix: have a rollback commit its epoch first, as a copy does. Or have a purge that finds only such objects go round once more.
"""
import os
import subprocess


def run(rig):
    rig.start(latency="2")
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
