"""Two sandboxes share /run, and each has its own mount namespace, with its own volume on the same path. A `tarn umount` is frozen while it
waits for the one's busy mount. The other must still be able to unmount.
"""
import signal
import subprocess
import time


def sandbox():
    holder = subprocess.Popen(["unshare", "--mount", "sh", "-c", "echo; exec sleep infinity"], stdout=subprocess.PIPE)
    holder.stdout.readline()
    return "nsenter", f"--mount=/proc/{holder.pid}/ns/mnt"


def run(rig, is_frozen=True):
    rig.start(latency="2")
    rig.tarn("create", "s3://b/other", check=True)
    point, first, second = rig.home / "workspace", sandbox(), sandbox()
    point.mkdir()
    for url, prefix in (rig.url, first), ("s3://b/other", second):
        rig.tarn("mount", url, point, "--cache-size", "0", "--log-file", rig.home / "log", prefix=prefix, check=True)
    subprocess.Popen([*first, "sh", "-c", 'cd "$0"; echo; sleep 100', point], stdout=subprocess.PIPE).stdout.readline()
    command = subprocess.Popen([*first, rig.binary, "umount", point], env=rig.env)
    time.sleep(1)
    if is_frozen:
        command.send_signal(signal.SIGSTOP)
    done = rig.tarn("umount", point, prefix=second)
    rig.expect(done.returncode == 0, f"a healthy, idle mount was not unmounted: {done.stderr.strip()}")
