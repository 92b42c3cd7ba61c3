"""`tarn destroy` deletes a volume's files even if a copy of it has only just been killed."""
import os
import subprocess
import time

TIMEOUT = 200


def run(rig):
    rig.start(latency="1-3")
    (rig.mount("a") / "file").write_bytes(secret := os.urandom(3000))
    rig.umount("a").check_returncode()

    def hook(method, path, headers, forward):
        if method == "PUT" and "/backup/repack/" in path and not os.environ.get("CONTROL"):
            return copy.kill()
        return forward()

    def is_stored():
        return any(secret in path.read_bytes() for path in (rig.home / "store/b.d/v.d").rglob("*.o"))

    copy = subprocess.Popen([rig.binary, "copy", rig.url, "s3://b/backup"], env=rig.env | rig.proxy(hook))
    copy.wait()
    rig.tarn("destroy", "s3://b/backup", "--yes", check=True)
    said = rig.tarn("destroy", rig.url, "--yes", check=True).stderr
    if is_stored():
        time.sleep(65)
        print(rig.tarn("gc", rig.url).stderr)
    rig.expect(not is_stored(), f"the volume has no fork, but its file is still stored after destroy and gc: {said!r}")
