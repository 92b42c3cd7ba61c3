"""`tarn fsck --data` starts again if a purge ends while it reads, and calls the volume sound."""
import os
import subprocess
import threading

from late_puts import BRIEF_SIGNATURES


def run(rig):
    source = rig.home / "source"
    source.mkdir()
    for name in "secret", "other":
        (source / name).write_bytes(os.urandom(300_000))
    rig.start("--from", source, latency="2", store_flags=BRIEF_SIGNATURES)
    (rig.mount("a") / "secret").unlink()
    rig.umount("a").check_returncode()
    asked, purged = threading.Event(), threading.Event()

    def delay_packs(method, path, _headers, forward):
        if method == "GET" and "pack/" in path and not os.environ.get("CONTROL"):
            asked.set()
            purged.wait()
        return forward()

    fsck = subprocess.Popen([rig.binary, "fsck", rig.url, "--data"], env=rig.env | rig.proxy(delay_packs), stdout=subprocess.PIPE, text=True)
    while not asked.wait(0.1) and fsck.poll() is None:
        pass
    rig.tarn("history", rig.url, "--purge", "--yes", check=True)
    purged.set()
    report = fsck.communicate()[0]
    rig.tarn("fsck", rig.url, "--data", check=True)
    rig.expect(fsck.returncode == 0, f"fsck exited with {fsck.returncode}: {report.strip()}")
