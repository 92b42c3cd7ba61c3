"""A user with CAP_FOWNER can remove, in a sticky directory, a file that is being written, even if the daemon cannot see the capability."""
import os
import subprocess
import threading

WITH_FOWNER = ["setpriv", "--reuid=1000", "--regid=1000", "--clear-groups", "--inh-caps=+fowner", "--ambient-caps=+fowner"]


def keep_writing(descriptor, done):
    while not done.is_set():
        os.write(descriptor, b"x"), os.fsync(descriptor)


def run(rig):
    rig.start(latency="5")
    container = subprocess.Popen(["unshare", "--pid", "--fork", "sh", "-c", "echo; exec sleep infinity"], stdout=subprocess.PIPE)
    container.stdout.readline()
    rig.mount("a")
    b = rig.mount("b", prefix=["nsenter", f"--pid=/proc/{container.pid}/ns/pid_for_children"])
    (b / "tmp").mkdir(), (b / "tmp").chmod(0o1777)
    for number in range(20):
        path, done = b / f"tmp/{number}", threading.Event()
        writer = threading.Thread(target=keep_writing, args=[os.open(path, os.O_WRONLY | os.O_CREAT), done])
        writer.start()
        removal = subprocess.run([*WITH_FOWNER, "unlink", path], capture_output=True, text=True)
        done.set(), writer.join()
        if not rig.expect(removal.returncode == 0, f"unlink failed: {removal.stderr.strip().rpartition(': ')[2]}"):
            break
